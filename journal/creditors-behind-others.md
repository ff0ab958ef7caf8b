# Creditors waited behind others, and readers got no notice

**Found in** the documents of 4ed7657, which admitted all three, by that release's outside check.

**Reads** waited for the disk in order of arrival. A store is now handed 32, and the rest take turns by class. Test: `a_creditors_read_passes_those_that_wait_for_the_disk`.

**Relayed work** shared one flow and one credit to each keeper, so a newcomer's flood got a creditor refused. While a queue stands, a relay now sends the lower classes in the hot flow,
which has its own queue and credit. They get a quarter of the link's share there. Test: `a_newcomers_flood_does_not_use_up_the_way_to_the_keepers_for_a_creditor`.

**A reader** could hear `over_quota` with no `throttled` before it. A keeper's 8 s of notice passed while the others stood in for it, or while it let a slow reader through. The reader's own node now
gives the notice from the first refusal. It changes only the code, not what is served. Test: `a_reader_is_throttled_before_it_is_cut_off_however_slowly_it_reads`.
