# A new member on a long link was refused for ten seconds

**Found by** a tester of the core.

**How it showed.** A relay first started 300 ms from the stores, and its users published at once. About a hundred publishes in a row were refused, in half of all runs. At 600 ms it was every run, and mostly as `429`.

**Causes.** Its users' work used up the little that a member has on probation, at every keeper. To end that it had to pass a probe on to those same keepers, who held it. Only once it had failed the ratio check was it sent probes that their sender takes back.
And a neighbour whose probe was still on its way said that it did not serve, which its users heard as a debt.

**Fix.** A member on probation gets that kind of probe from the start. A node that is serving a neighbour, or has since it asked, takes "not serving" for a passing hold.

**Test.** `a_new_member_on_a_long_link_earns_its_standing…`.

**Cost.** A cheat that only hands probes back ends its probation some seconds sooner.

**A wrong guess.** The links to some keepers came late, and looked like the cause. Probes failed just the same once they were there.

## At 600 ms

**Found by** a tester of that fix. A few of the first publishes still got `503`, or a false `429`.

| told | cause | fix |
|---|---|---|
| `429` | A first signature is overdue after a second, and takes two round trips. The node took that hold for a debt. | A hold is a passing one for four round trips, or 128 requests, unless most neighbours already refuse the node. |
| keepers cannot be reached | A publish that was held got its proofs one at a time. A proof lasts 3 s, so each renewal found the next one gone. | When one lapses, all that are over half as old are asked for again, together and at once. |
| too many requests | It waited in line for 4 s while the node had no directory. | That wait counts from when the node knows the stores. |

**Tests.** `with_no_loss_all_a_new_members_publishes_are_served_at_round_trips_of_600_ms` and `with_loss_a_new_members_users_hear_of_no_debt_and_no_backlog`.

| refused, of 21,000 publishes in 150 seeds | before | after |
|---|---|---|
| 600 ms | 109 | 0 |
| 600 ms and 2% loss | 186, of which 4 as `429` | 38, and none |
| 700 ms and 2% loss | 550, of which 31 as `429` | 158, and none |

Most of the rest follow a lost packet of the handshake. Joining then takes 4 to 6 s of a request's 8, and probation the remainder. They get the `503` that a deferred request may get.

**Cost.** A cheat's users hear `overloaded` for up to 128 more requests on each link.

**A wrong guess.** The `429` was sought in the probes again. It was the signature.

## A long path was taken for a queue

**Found by** rerunning the tester's case on real processes at 700 ms. A third of the first publishes were refused as too many, also after the health check had passed. The simulator, with its own transport, showed none.

**Cause.** A handshake's round trip was believed up to 500 ms, and that figure then stood as the link's shortest for 15 s or more. So every packet seemed 200 ms late, and the node shed its own load.

**Fix.** The cap holds only until the link's first sample. Test: `a_long_path_is_not_taken_for_a_queue`.

**Cost.** A link that is made while its line holds a queue of over half a second takes all of that for its path, until one trip is shorter. Before, it did so with the first 500 ms.

## Probation cost more than it lasted

**Found by** the first test here, which failed for about a fifth of all sets of ten seeds, with a publish refused as `Unsettled`.

**A wrong guess.** That the name was merely out of date. A trace of each attempt showed holds that were over in 0.1 to 2 s, and publishes that lost 4 s to them.

| cause | fix, on links under 8 s old |
|---|---|
| A keeper's hold made the retry go by a relay. That takes two round trips, and the relay held the new member too. | The keeper is asked again itself. |
| An attempt that two keepers had put off counted as merely late, for the third. With no budget for retries it then waited 4 s. | It is not late. |
| Four holds counted as overload, so a few publishes were refused with time left. | They go on to their deadline, unless the node is strained. |

| 600 ms and 2% loss | publishes refused | with time left |
|---|---|---|
| before, seeds 400 to 1399 | 289 | 7 |
| the last two fixes, seeds 0 to 199 | 43 | 0 |
| all three, the same seeds | 11 | 0 |
| all but the second, the same seeds | 12 | 0 |
| all three, 1,200 seeds | 24, in two seeds | 0 |

The rows for 200 seeds also had at most 1 s between retries. That gained nothing beside the rest, and was dropped.
Asking the keeper itself only once gave 17 in three of the 1,200 seeds, which is no different, so the simpler rule stayed.

**The test was wrong too.** In both of those seeds the first publish is served after more than 6 s. Probation then truly is what the rest run out of time on, and no count of them holds for every seed.
`a_new_member_at_600_ms_refuses_only_publishes_whose_time_runs_out_during_its_probation` counts from the first publish that is served. It allows `Unsettled`, but no longer `Backlogged`, nor any refusal before the deadline. It fails without these fixes.
