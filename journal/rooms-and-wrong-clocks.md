# A room asks the network before it forgets

## The problem

A check of the promises set all clocks 40 days ahead for 70 s. Rooms dropped every earlier message for good, while stores kept them, since stores count the time that passes.
With all clocks 40 days behind, what was acknowledged meanwhile vanished. A room took the highest time in its log for the present, and forgot messages, records and keys by it.
An inbox did the same with each new invitation's time.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Take the earlier of the log's time and the node's clock. | Both are wrong when all clocks are. |
| Count the time that passes, as stores do. | A member's node has no fellows to make up for its downtime, and each message would need a date of arrival. |
| Read each topic whole, and keep what it has. | Exact, but it reads a month of messages each time. |
| Read each topic's oldest message, and forget nothing from that time on. | Chosen. No saved row or payload changes. |

It costs a read of one message from each of a room's topics, at most hourly, and only after a start or when something may be old enough. While such a read fails, the room forgets nothing.
One time serves the whole room, so that a deletion or a key cannot go before its messages. One message that is dated far back thus keeps all later ones for as long as stores keep it.

A node that was away cannot afford that, since it may have missed a deletion that has expired. Its log's cursor then says `expired`, and it drops messages by their times as before,
though only as far as both its clock and the log agree.

An inbox now drops old invitations only when it is full.

## What failed

- Asking whenever the log's time had moved took 265 reads in the test of false keys, whose limit is 150. A room now knows the earliest time of what it has.
- The simulated stores expired by arrival alone. Real ones date nothing before its own time, which matters here, so the simulated ones now do the same.
- Reading the topics again after a gap looked like a way to lose nothing. But it would bring back a deleted message that a fast clock had dated after its deletion.
- Nodes used to drop messages 30 minutes early. A review found what that had hidden: stores keep a message from a fast clock longer than its deletion, and a newcomer was now shown it for 306 s of an hour's retention, against 22 s before.
  A node that saw the message come dated ahead now publishes its deletion again once that time has passed. It keeps those times in memory only, for up to 16,384 messages of a room.
- Until it has asked, a node does not know which old keys are of no more use. It learnt them all again after each start, and listed them under the next key. It now leaves those from two retentions before its oldest record.
  As before, a node that starts reckons that with 30 days, even where the retention is shorter.

## A retry after the clock was set back

Of two copies of a message the earlier counts, so such a retry dated its message back: 15 of 636 in a run with clocks that stepped by minutes.
Believing a first try that is later than its publish would let any member date messages ahead. So a retry of a message that the node has is now stamped no earlier than that message.
If most keepers' clocks went back by over 15 minutes too, they refuse it until they are that close again. After a step of more than a day it takes the new time, or it could be refused for weeks.

## Open

The first two have tests that are expected to fail.

- A node that was away for a whole retention can drop what was sent while all clocks were far behind. It can drop more if they are far ahead just as it returns.
- Stores keep a message that was sent while all clocks were far ahead for longer than a deletion from after that. It then shows again.
  So can one from a single fast clock, to a newcomer just before it expires, if all nodes that saw it come had restarted before its time.
- A message expires by its first try. If that failed while all clocks were far behind, a node can drop the message before stores drop its retry.
