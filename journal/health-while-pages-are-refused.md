# Health said nothing while every page was refused

**Found by** a tester of the operator's tools.

**How it showed.** Two of five stores were killed together. Every page got `503`, until the vote an hour later. Each node's health was a plain `200`, `doctor` found nothing, and no alert looked at pages.

**Cause.** Health counted a group as stopped only below three keepers. A whole page has since come to need four of five.

**Fix.** A node that cannot reach two of a group of five warns, names them and gives the remedy. It stays ready, since it serves publishes, streams and partial pages. The packaged alerts have one for refused pages.

**Test.** `two_stores_whose_loss_stops_whole_pages_are_named`.

**Cost.** Only a fellow knows that one of the two is excused, so other nodes may warn then too. A relay may notice the two only once it has asked them for something, since its idle links are silent.

## A relay whose stores run and wait

The same tester cut the power of five stores and started four. Those said `503`, and a relay that could serve nothing said `200`: it looked only at its links.
A store that has refused a span's publishes or reads for 10 s now tells its neighbours, and their health counts it as down there (`a_relay_is_not_ready_while_its_stores_run…`). That costs a new frame on each link, at each change.

**Wrong guess: that one word for the whole store is enough.** A tester of that fix added a sixth store. Each then served some span, and none said anything (`a_relay_warns_while_only_some_topics…`).
A tester of this fix found that a listed store which had been started as a relay still counted as up. It now says the same (`a_store_that_now_runs_as_a_relay…`).
