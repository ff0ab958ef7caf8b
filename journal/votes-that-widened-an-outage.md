# A vote-out stopped healthy topics

**First found by** the outside check of 4ed7657.

**How it showed.** Three keepers of one span, of 16 stores, were stopped. An hour later more topics were refused, and with two of the three back some still were.

**Cause.** A voter checked only the spans that it kept. Fellows in healthy spans voted the three out, which joined the stopped span to its neighbours. A joined span is ready only as a whole.

**Fix.** A voter works out the groups that the departure would make. Each group that those replace must have three other homes that lack nothing, and each new one three keepers in reach. It links to the keepers that it needs to hear for that. Where operators have given up so many that three cannot be had, the rest must only answer.

**Tests.** `votes.rs` in the simulator. `a_span_does_not_go_on_without_three_keepers_though_some_were_voted_out` relied on those bad votes, so it now forges them, and asserts the same.

**Cost.** A few more links while a vote is due. A dead store stays listed while any of its spans lacks three homes, as when its fellows there are full.

## Votes that were each safe

Stores that fall silent together are voted out at the same moment, each on a ring that still has the others. A group seeks its founders among the next eight operators,
so two departures can bring a dead store into a group that neither changes alone. A search found five such cases in 600,000 draws of three to five dead stores among 14.

A voter now also links to the stores within that reach. It tries the departure along with each silent one that could go too, and with all of them.
`votes_that_are_each_safe_stop_no_topic_together` shows it.

**Wrong at first:** asking that every group of the joint departure can begin. Often one of those has stopped already, and dead stores then stayed listed for nothing.

**Cost.** Up to 16 more links for each place of the silent store while a vote is due, and a vote waits up to 10 s to learn whether those answer.

## Three that were given up

**Found by reading,** and shown in the simulator: with three of six stores given up, 72 of 200 topics were refused for good. A voter did without three homes in the spans of others, but not in its own,
so those that shared the stopped group never voted. It now does in both (`three_neighbours_that_are_given_up_are_voted_out`).
