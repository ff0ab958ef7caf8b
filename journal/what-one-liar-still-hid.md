# What one liar still hid

**Problem.** [A cursor's hole](a-cursor-speaks-for-one-try.md) had been seen once beside a liar and wrong clocks, and its seed had since moved. One trial in eight has a liar, so only those were run: 12 of 988 fresh seeds failed.
Those below were read from traces. The first fits the old sighting, which cannot be replayed.

| seeds | cause | fix | test |
|---|---|---|---|
| 52003139, 52004739 | A keeper that breaks a lap leaves its last 13 s to be listed again. That takes a second round, in which it breaks the next lap. The cursor was refused for good, or never reached the chapters beyond its home. | After a broken lap, a page lists all that in one round, which no keeper can break. | `…breaks_every_lap_in_its_second_round`, with four stores |
| 52004739 | Only a keeper that *said* it had caught up was set aside, and not one that fell short of its mark. | Both are. | the same, with five |
| 52003699 | A cursor took its own key for read if one keeper agreed. But its reader may have begun just after a failed try of that message, and the liar dated the retry back. | Only the digest seconds a keeper's word. | `no_one_keeper_passes_a_retry_off…` |
| 52006091 | A new stream dated what had gone by at the newest mark, which lay a year ahead. No retry was later than that. | A start's clock is its root's own, or that of two keepers, and bounds that date. | none of its own |
| 53004699, 53004611 | That clock also said when the reader last lacked nothing. Beside a fast wall clock, it hid an expiry. | The same. | `…hides_no_expiry_from_a_reader_whose_clock_is_fast` |
| 53004163, 53000419 | No lie. A first try waited 7 to 9 s for a stalled disk, and so arrived within 5 s of its retry. Keepers took the two for one. | A publish that has waited 4 s is refused, as after a pause. | `a_stalled_disk_refuses_only…` |

**Wrong at first:** to doubt a mark that lies far ahead of all others. On a quiet topic the root's does, honestly, for the 10 s after a message.

**Left.** The last fix only narrows its window: in 52005331 the first try waited for the CPU, which no keeper sees. A new stream's first second is the same kind.
Marking a retry in its arrival would end both, on paper. But a mark takes a whole byte and moves the arrival clock by up to 256 µs, so any member could speed that clock up by calling its publishes retries.
