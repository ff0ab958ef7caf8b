# Expiry goes by counted time, and by a vote

**Problem.** A store expired messages by its own wall clock and its own `store.retention`. On real processes, release 0.1.0:

| fault, after 200 messages | 0.1.0 | now |
|---|---|---|
| one clock of three steps 40 days for 8 s | its pages are empty and "complete"; 200 are left on two disks | all on three, all pages whole |
| three of five | 200 are left on one disk | the same |
| three of three | not run | the same |
| one store of five has `retention = "10s"` | 150 are left on two disks | the same |
| all have 20 s | | all there at 18 s, hidden at 21 s, deleted at 25 s |

**Options for the time.** All but the last were weighed on paper.

| option | why not |
|---|---|
| the median of the fellows' wall clocks | one bad time server steps them all |
| the shared arrival clock | it follows the fastest store, jumps a minute at each cold start, and may now jump by years |
| each store's own running time, and copies carry their age | a store that was down ten days keeps messages ten days longer, and repair copies them back to those that had deleted them |
| a count that fellows share, with no wall clock in it | stamps of 0.1.0 and the keys of cursors are wall times, and after each outage the two would drift further apart |
| **a count in wall time, which a wall clock moves only with a second witness** | chosen |

The second witness is either the fellows' counts, or time itself. If most clocks have stayed ahead for a whole retention, every message
from before has had its time, and every later one was dated by those clocks. So the count can then jump, with no harm done even if the clocks are wrong.
A gap between ticks counts for 5 s at most, so a jump of the monotonic clock does nothing either.

A message is dated by the middle wall clock of its group, not by its store's own. With its own, a store that is five minutes fast would keep
everything five minutes longer than its fellows, and their comparison every ten minutes would copy half of all messages back.

**Options for the retention.** A field in the charter is the plainest statement of a promise. But it changes the network's id, and a network of 0.1.0 with
a short setting on every node would silently go to 30 days. A majority would let three of five operators end the promise for the other two. So
shortening takes all fellows, and lengthening takes most. The price is that one store with defaults makes its fellows in a short-lived network keep 30 days.

**What the tests of the part found.**
- Fellows were first asked again after a sixteenth of the *default* retention, since the real one was not yet known. A short-lived network then took five minutes to follow a jump.
- Fellows that had not been heard were taken to have counted nothing. That is safe for deleting, but not for dating: with slow clocks, a store that had just
  restarted dated a message behind the group's count. Dating now assumes the most, and deleting the least.
- That let one liar date new messages for ever, while a fellow was down. A flat cap on its word broke the safety test again, for a store that had been down for longer
  than the retention and came back with a slow clock. So the cap holds only while the store's own clock is not plainly behind its count.
- Dates were once capped at a day after `sent_at`, so that a step of most clocks would not keep a few minutes' messages for 70 days. 150 seeds passed, but in 22 of 5,000
  a slow store then dated a message before the group's jump. The cap is gone, and 20,000 seeds pass.

**Telling the reader.** Being exact needs a record of what has expired, for every topic, at keepers that may have joined since. So a page says
that messages *may* have expired. The cursor's key alone is not enough: the last message of a quiet topic gets old while its reader misses nothing. Its
marks alone are not either: a reader halfway through a backlog has new marks. So a cursor has one more bit, which says that it was at the end.
A message is never dated before its `sent_at`, or the key would say nothing within 15 minutes of the horizon. It is a field and not an error, because programs of 0.1.0 would stop at an error.

## Trials aimed at expiry

A trial lasts two minutes, so a copy that was dated two weeks early passed every check. Now each copy's date is compared with its store's count whenever that moves, and one fault
gives the whole network a retention of 15 to 60 s. With wrong clocks and power cuts, 67 of the first 300 seeds failed, and one gave a page with a hole.

| finding | cause | cure |
|---|---|---|
| messages expired minutes early | Counts begin as far apart as the clocks. They closed up whenever a wall clock allowed it, past dates that the lower had given. | A count never rises past a date that it has given since its store was last down, and messages stay 1/720 longer. |
| a copy dated days early | A newcomer with a slow clock capped the source's date by its own time, and so did its cap on one fellow's word. | The arrival clock bounds the first, and a majority's count lifts the second. |
| a reader not told of expiry | Wall clocks that had jumped ahead made the expired look older than the reader's marks. | Nothing expires younger than the retention, so that bounds it. |
| a stream not told | It was told only after one interruption of 15 s. | Any interruption will do. |
| pages without a whole chapter, at 30 days too | A store that had just started said by its wild clock what *may* have expired, and readers forgot chapters by that. | It goes by its saved count, and readers take the middle one. |

**Wrong guess: that making the counts converge would do.** Letting them close up at once, and dating by the highest nearby, took 67 failures to 41. Each restart or new fellow opened another gap.

**Not built: ages in place of dates.** Copies would carry their age, and a store would be credited only with what its fellows counted while it was down. That is exact for any skew, but a store whose fellows
were down at other times keeps messages longer, and so copies them back. The margin costs 0.14% of a disk. Its limit is a short retention among clocks that stay minutes apart, which the trials do not draw.

## The finer rules

- A store that was down takes its fellows' count, as far as its own clock agrees, and never past a date that it has since given a message.
- One that has lost its count, or is new, takes the lowest count of its fellows. Its own clock begins one only once it has heard them all.
- A fellow that has never been heard asks for 30 days against a shorter retention, and sides with a longer one.
- Each keeper tells a reader how far it has let messages expire, and the middle answer counts.
