# A vote-out stopped healthy topics

**How it showed.** Three keepers of one span, of 16 stores, were stopped. An hour later more topics were refused, and with two of the three back some still were.

**Cause.** A voter checked only the spans that it kept. Fellows in healthy spans voted the three out, which joined the stopped span to its neighbours. A joined span is ready only as a whole.

**Fix.** A voter works out the groups that the departure would make. Each group that those replace must have three other homes that lack nothing, and each new one three keepers in reach. It links to the keepers that it needs to hear for that. Where operators have given up so many that three cannot be had, the rest must only answer.

**Tests.** `votes.rs` in the simulator. `a_span_does_not_go_on_without_three_keepers_though_some_were_voted_out` relied on those bad votes, so it now forges them, and asserts the same.

**Cost.** A few more links while a vote is due. A dead store stays listed while any of its spans lacks three homes, as when its fellows there are full.
