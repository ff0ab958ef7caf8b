# Telling a stream that it is held up

**Problem.** A listener at its hard limit, or on a node that was cut off, saw only silence, and the chat page said "Live" throughout. Programs written for 0.1.0 had to keep working.
These options were weighed on paper.

| option | trouble |
|---|---|
| end the stream at every interruption | needs nothing new. But a standard `EventSource` gives up for good at the first `503`, and a simple bot used to outlive a partition |
| a new event or frame for everybody | a program that parses each `data:` line as a message breaks, and so does the binary client on an unknown kind |
| **end it at the hard limit; otherwise a comment, or a frame for those who ask** | a WebSocket client that does not ask learns nothing of a partition |

The hard limit is a refusal, and 0.1.0 already said that a node may end a stream with an error. IRC has no cursor to resume from, so its channels stay, and get a `NOTICE` for both.

A notice waits until three sources have failed, or every change of relay would give one. Once a neighbour has said `over_quota`, that stays the reason for the outage: the last
source to fail is often just unreachable.

## A crowd that was cut off took up to 19 s to hear of it

**Found by** the outside check, which cut off two homes with part of their crowd. **Cause.** Each relay waited 2 s before it ended the streams below it, and those first moved to relays that had yet to hear.

**Fix.** A relay whose source has given up does not wait again. In 28 simulated seeds the longest silence is now 7 s (`a_crowd_that_is_cut_off_with_its_sources…`). **Cost.** Its streams may move where they could have stayed.

## A stream that fell behind over chapters said nothing

**Found by** a sweep of fresh trial seeds (9000107). A stream read its backlog for 40 s, with a message 30 s late, and claimed to be live.

**Cause.** It said that it was held up only after one page of 5 s, or 5 s of incomplete ones. These took 2 to 4 s each, ended early with a few messages, and were often complete.

**Fix.** A page over chapters that takes over a second, and is neither full nor large, counts as an incomplete one does (`a_stream_that_gets_through_its_chapters_slowly…`).
**Cost.** On a link with round trips of a third of a second or more, a long backlog over chapters brings `interrupted`, and `live` at its end.
