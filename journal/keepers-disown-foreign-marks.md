# Keepers disown the marks of stores that served apart

**Problem.** Stores that are restored together can take themselves for a topic's group. Their cursors cover what the true group acknowledged meanwhile, which the reader then never gets.
Only a network of three or four was recognised, and only by a keeper that had run ever since. Two tests were expected to fail: five restored stores, and three beside keepers that have restarted.

| option | verdict |
|---|---|
| A cursor names its group's generation. | Reasoned: streams take their marks from signed reports, which have none. Cursors that are out already would gain nothing, and a generation is no ancestor merely by being lower. |
| A keeper says since when its group has been unchanged. | Reasoned: any later change hides it, as when the restored stores come back. |
| Count the marks and the keepers that were there at the time, which must not pass five. | Reasoned: two restored stores that are still keepers hide it. |
| **A keeper saves the groups that it has served in, and judges the marks that a read brings.** | Kept. Marks name their keepers already, so a cursor's text is as it was. |

A keeper disowns marks if too few are from any group that can have served at their time. It counts every later group of its own too, since it may have come late to those.
It forgets a span that it leaves, that merges with another, or that its disk has lost. The reader starts again from the first message once two keepers disown its marks, so one liar costs no repeat.

**Wrong at first.** Only whole reads heeded that, and only unbroken marks were judged. But a stream's marks nearly always have a floor, and an incomplete read replaces the marks that are the evidence.
`streams_at_five_restored_stores…` failed on 3 seeds of 3, on 2 once a stream read before any report could move its marks, and on none once any read counted.

**Cost.** A byte in each keeper's answer, and a small save at each change of group. A stream whose marks are mostly of former keepers reads history at its next source.
Two keepers that both missed a group with two other members, which came and went, make its cursors start again.

**Left.** Five restored stores of which three are later keepers of that topic again. Fewer than two upgraded keepers in the first read. Neither is known before the keepers have run this release.

## A fresh stream beside a home that returns empty

It was not built. The two other holders take that home's last messages again, and their arrivals then look like a retry's.
Marking those as copies would hide a true retry behind them from a reader of 0.4.0, which sees only the latest arrival: a repeat would become a loss.
A fourth kind of arrival has no bits left, since logs hold all six other values as publishes. It needs a new row in the log, and can come once no reader of 0.4.0 is left.

## The repeat that held it up

It was first taken back, since a page after a stream's last cursor then repeated messages (`subscribers_whose_root_dies…`). No marks were disowned there: one more save had moved the simulator's draws onto two old faults.
That scenario showed them in 3 of 160 fresh seeds, and in none of 400 once both were mended. Both lay in the round that asks keepers whether the reader has had a late message.

- It named a dead keeper and a live one whose answer had lost a packet. Its second try asked only the dead one, and it then gave up, as an errand does whose quorum is out of reach. But any answer is of use to that round, so it now waits for those that are on their way.
- A keeper that had been slow was asked only about messages that arrived elsewhere before its mark. The cursor's own last message can reach the others half a millisecond after the root, and now counts as a likely repeat.

`a_streams_cursor_repeats_nothing_though_one_keeper_is_dead_and_another_is_slow` fails without either.
