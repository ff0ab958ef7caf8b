# Readers that never got through their late messages

**First found by** the fault trials: seeds 1002211 and 107, as they then were.

A forward reader passes over its late messages in a *lap*. A lap that changes its keepers covers nothing, and the next gives those messages again.

**Partial pages.** They took the first four keepers that answered. With 5% loss some page of every long lap had another fourth, so the reader got the same messages for as long as it asked, and never a new one.
A partial page now waits a second for the keepers of a lap that is still whole, as other pages do (`partial_pages_get_through_many_late_messages_though_packets_are_lost`).

**An honest restart.** A keeper that has caught up breaks the lap. One that always says so would hold a reader in a circle, so a page that could not do without it was refused.
But an honest keeper says the same of that cursor for ever, so the refusal lasted while another keeper was down. Each answer now says how old the lap is,
and the claim is believed once most say 10 s (`a_reader_that_needs_a_keeper_which_has_restarted_goes_on`).

A tester of the promises met that refusal among full stores that all ran, since a page there needs all five. The same fix cures it (`a_reader_goes_on_among_full_stores_that_lose_power_in_its_laps`).

**Two that say so** (trial seed 9005099). After a change of group every keeper had caught up, and said so. The first was left out all the same, a liar would not take its place, and the page was refused.
A claim is now doubted only if one keeper alone makes it (`a_reader_goes_on_at_once_if_two_restarted_keepers_have_caught_up_beside_a_liar`).

**Cost.** An answer to a read is a byte longer. Beside such a liar and a keeper that is down, a reader that asks seldom gets repeats in place of refusals.

**A wrong guess.** The age cannot be had from the positions in the answers, which are the lap's own marks.

## A fresh cursor that ran out of rounds

Trial seed 8200459 refused a partial page as invalid. A liar said of each round that it had caught up anew. It had also just been restored, and listed the same 50 messages in every lap.
Each lap thus took two scans, and broke in the second. Such a keeper was left out only once the cursor had covered nothing for 13 s, and the page used its 32 rounds in 1.5 s.
It is now left out after 16 empty rounds too.

Two scripts passed without the fix: one where the liar merely had no mark, and one that restored it. `a_fresh_cursor_is_not_refused…` has it heed no mark, and failed in all eight seeds.
