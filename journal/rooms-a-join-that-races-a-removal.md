# A join that races a removal

**The problem.** A removal closes the room's links, and a closed link keeps only the admissions that its closer has seen. So a join that crossed anybody's removal got `200` and was void.
The outside check saw 7 of 37. On real nodes with 20 ms round trips, a test saw 8 of 19, and sees none now.

| option, on paper | why not |
|---|---|
| The joiner reads again before it answers. | The closer may have read before the join was stored, and publish after the joiner's read. |
| The joiner waits out any removal under way. | A publish that failed can be stored at any later time. |
| The closer reads afterwards, and admits whom it missed. | The join is void meanwhile, and for good if the closer crashes. |
| A closed link keeps all its admissions but the target's. | The target admits a new key whenever he likes. |
| **Each side publishes, and then reads.** | Chosen. |

The closer publishes a notice for each link, reads the log, and then closes them. The joiner publishes its grant, reads the log, and only then says that it is in.
A whole read has all that was acknowledged before it, so one of the two sees the other, as in Dekker's algorithm. A joiner that sees a notice waits for the removal that names it, and answers by the roster.
Each notice needs its own removal, since one of two closers may have seen the join and the other not.

**Cost.** A join by link, and a removal in a room with links, each take one publish and one read more. A closer that crashes leaves a link that honest nodes refuse. One who raced it gets `503` until they have a new link or an invitation, or the closer retries.
At first a retry left them so, as an outside run found for 11 of 140 joins amid crashes. It cannot just name the old notice, whose own removal may yet be stored. It admits them itself. A second run then left 1 of 140. The retry looked only at open links, and another moderator had closed this one meanwhile. It now looks at every link with an earlier notice of its own.

**A notice is a warning.** The first plan made the whole removal after the second read. A modified moderator who saw the notice could then have banned others, and had that named. His changes are now those of the first read.
A link that somebody else makes between the reads stays open, like any that a removal has not seen. Giving notice again would let a modified moderator put off a removal for ever.

What is left: a modified holder of the link can admit another account between the notice and the second read. He could always do so at any earlier time, and the account is listed among the members, but he can now wait for the sign.
It looks just like an innocent joiner. A test that is expected to fail shows it.

**Checks.** A join is started at 24 moments around one or two removals, and is acknowledged exactly when it holds. 200 seeds add slow and failing calls. Both tests failed before. The private room's storm passes on seeds 100 to 399 too.

## A crowd through one node

One job at a time wrote to a room's log, so the extra publish was paid once for each joiner in turn. Sixty joins at 40 ms round trips went from 5.4 s to 8 or 9 s, and once 16 timed out.

| option | result |
|---|---|
| Let go of the turn before the publish to the account's backup. | On paper: two publishes in turn again, so 5.4 s. |
| Put a crowd's records in one publish. | On paper: one account would pay for all, and its refusal would fail all. |
| **Joins of different accounts share the turn.** | Chosen. Timed alternately in the tests' build: 8.20, 8.14 and 8.08 s before, and 0.36, 0.35 and 0.36 s after. The worst of five was 0.40 s. |

Each join still publishes and then reads, and joins through different nodes could always cross. Three things that the single turn gave are kept.
They do not share while the key is not ready, or each would make one. Nor do they near the limit of members. And none begins while an earlier job of another kind waits for the turn, or a stream of joins would put off a removal.
