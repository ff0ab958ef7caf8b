# One slow peer made a whole node late

**Found by** the outside check of 4ed7657, and the two further ways by reading the code.

**How it showed.** A stranger held its acknowledgements back for 900 ms. Six stores then acknowledged 225 of 4,000 publishes.

**Cause.** A node's lateness was one mean over all samples, so a peer's weight was the number of packets that it chose to send.
From 150 ms the core refuses its users' work. The same mean set every link's timeouts, and one peer's losses ended second copies on all.

**Fix.** `transport/voices.rs` keeps the latest sample of twelve links to members, three at most of one family. The middle of the
families' middles feeds the mean. Ranks would not do: a stranger can earn a good one, and a member has one anyway.

Two more ways for one peer to stop the others were found beside it. An empty batch in the first flow holds no frame that could be
out of turn, so a flood of them was read before everything; it now ends the link. And 86 strangers could each reserve 3 MiB, after which
the largest link was closed, which was a neighbour's; now the heaviest family loses a link, and strangers are one.

**Tests.** `one_strangers_slow_line_does_not_make_the_node_late`, its twin for a member, `a_node_is_late_only_if_most_families_are…`,
`an_empty_batch_ends_the_link` and `strangers_that_fill_the_backlog_lose_their_own_links`.

**Cost.** A sort of up to twelve samples for each acknowledgement. A node whose own line is full, while it talks to one family only and has
quiet links to others, is not called late. That link's own queue and timeouts still show it.
