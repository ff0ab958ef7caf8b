# A cursor knows where its stream began

**This is built, and held back.** The commit "Carry a stream's outset in its cursors" has it, and the next commit takes it out again. [Why](#why-it-is-held-back) is at the end. The names below are that commit's.

**Found by** model testers: `resume_gives_messages_from_before_its_stream` (N31) and `two_leaves_give_stream_old_messages` (N33). K22 was known.

**How it showed.** A reader hung up, a store died, and the resumed stream gave 13 s of messages from before the first began. Over chapters, a stream did so with no resume, once stores had left.

**The model came first.** `streams/outsets.rs` draws who hangs up, which stores die, leave or lose their disks, and whether the topics have chapters or feeds. Late messages with old keys are owed, so that a cure by skipping would show.

| of 40 plans, those with old messages | one fault | two faults |
|---|---|---|
| before | 22 | 30 |
| the outset in the cursor, and any keeper that was read may vouch | 17 | 17 |
| **and no needless carrying** | 4 | 9 |

No plan missed a message, before or after.

**Cause 1.** The outset was in the stream's memory, and reached each read by a callback. **Fix.** It is a field of the cursor, so pages, resumes and a chapter's legs have it with no plumbing.
That deletes `keep_outset`, `has_first_keepers`, `Action::Outset`, the chapters' list of outsets and four getters. A keeper that came later may now vouch too, for an arrival that the stream has read there.

**Cause 2, and my wrong guess.** The case's header blamed the lack of a voucher, and I believed it. The trace showed copies that arrived at all three homes at once.
A new keeper of a chapter that had just closed took each copy of under 15 s for a late one, found only two timely holders, and carried it home. There it is a new message.
**Fix.** A copy that repair knows to be settled is no stray, however young. And two timely holders are enough if both have been ready since before the closing, as neither can then have been voted out.

## The text

Relays of 0.5.0 must take these cursors, and no ability tells which relays there are.

| option, all but the last on paper | verdict |
|---|---|
| A further part of the text | 0.5.0 refuses it. |
| Raise the keepers' marks to the time of the start | A keeper whose clock lags then skips a late message. |
| A number for each try in the log, as first proposed | It changes the log and repair, and the model shows no failure that it would end. |
| **Five bytes after the last mark's run** | 0.5.0 skips them. |

Five bytes hold the oldest mark, the key's time, and which of the cursor's keepers it began with. The rounding only makes more seem new. They are left out after two minutes, and within a lap.
The dates never hide a message by themselves: some keeper must also have had it behind the cursor's own mark. They only bound what that one keeper can hide if it lies.

**Tests.** `a_reader_gets_just_what_follows_its_outset…`, `text_keeps_an_outset…`, and both cases.

**Cost.** A stream's first cursors are about 15 characters longer. A resume that meets old messages takes one more round.
A lying keeper that forges dates needs one honest holder less to keep a *failed* publish from being carried home.

## What is left

- **One who joins another's stream has that one's cursors.** So the repeats of a resume are old messages to her. These are all 4 plans with one fault, and 7 of the 9 with two.
  Moving the shared outset at each join would let one liar hide a message that was in flight from the earlier listeners. An outset of her own needs fresh marks from the witnesses, and a cursor that is encoded for her alone.
- After two faults a chapter's last messages can still be carried home, where nothing shows when they were published.
- K34 is unchanged: with no keeper to vouch, a stream repeats.

## A page over chapters takes its parts' time

The same commit mends `page_over_chapters_fails_on_slow_stores` (N121). Its header blames parts that wait behind each other. The trace showed that each part took 8 s of its own, and so outlasted the page though it had messages to give.
A part that has some now begins no round after half of the page's time, and gives its round up 2 s before the end.

## Why it is held back

Each of the three cases passed five times of five, and a relay of 0.5.0 took all 600 cursors. But the simulator's fixed trials moved, and there was no time to trace them.

| trial | result |
|---|---|
| seed 13 | 20 s after its node was short of CPU, a resume is refused at once as `TooHot`. By reading, that is the budget of `errands/restraint.rs`, which the rounds that date old messages may now spend faster. A read that a user waits for should not need that budget. The seeds after 13 were not seen. |
| chatty seed 171 | `HoleInCursor` at 134 s. Its reader of small pages was still within a lap, and each page said `more`. That looks like [the known slow reader](a-stream-remembers-which-try.md#trials), but it was not run on to see the message come. |
| seed 59, which is expected to fail | It no longer does as expected. It did before the change to the parts' time. |

A dozen tests of the simulator's main suite, and about a hundred of its others, did not finish. No other failed.
