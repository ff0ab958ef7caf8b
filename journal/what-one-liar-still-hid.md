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

## A retry says that it is one

That last fix only narrows its window: in 52005331 the first try waited for the CPU, which no keeper sees. A retry waits 5.5 s from the *failure*, and a failed try can arrive at any time.

| option, all but the last on paper | verdict |
|---|---|
| wait longer | It moves the edge, and a retry has only 8 s. |
| a keeper refuses a retry until 5 s after the last arrival | Spares take it, and the homes then vouch that it was read. |
| mark it in the arrival's last byte, like an echo | Each mark moves the clock by up to 256 µs, so any member could speed that up. |
| **mark it in the last three bits, odd and even tries apart** | Chosen. A keeper gives it a new arrival however soon it comes, and no keeper's word on another try hides it. |

Those bits were once rejected since 0.4.0 fills them at random. But a keeper judges only the arrivals that it makes, and its answers now say that they are marked.
`readers_get_a_retry_that_comes_just_after_the_try_that_failed` missed it in the page and in the stream before.

**Cost.** Three bytes in a retry's request, and one in each answer. An origin remembers failures for a minute. Beside a keeper of 0.4.0, a cursor may repeat a retry.

**Left.** A stream heeds only its root's marks, and still takes a retry within its own first second for the try that went by. That fits 53007635 and perhaps 53005115, which were not traced further.

## Not a liar's: a resume skipped what had passed a held message

A cursor that cannot name what its stream holds has the text of an earlier place, as beside any store of 0.4.0. The gateway's shared tail took a reader from there to be at the last step with that text.
Such a cursor now spoils the tail, so those who resume read for themselves. Taking the first such step instead would replay the same bite for ever. `resume_skips_what_passed…`: 20 of 20 resumes missed messages, and now none.
