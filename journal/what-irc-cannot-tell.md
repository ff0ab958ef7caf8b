# Five open bugs, and the attempts to refute that they must stay

All of this was weighed on paper, by a model. Nothing was built, and each test is still expected to fail.

## Devices with one token and one username (K8)

Take two runs. In one, a laptop is shown a late message and then M, and reconnects. In the other the laptop is shown the same, and a phone, which saw only M on another node, connects.
The node gets the same bytes in both, and each asks for what came after M. Only the phone is owed the late message. So any rule repeats to the laptop, warns it in vain, or skips for the phone.

| attempt | why it fails |
|---|---|
| Mark each `msgid` with its connection. | Ids are the same everywhere, as released, and clients drop repeats by them. A client may also name a time. |
| Tell devices apart by their address, capabilities or real name. | Two alike behind one router still match. |
| Warn at every reconnect. | It ends the silent miss, so a *safe* answer exists. But a warning that always comes says nothing, and other tests rightly demand none after a plain reconnect. |

The claim holds for an exact answer. A token or a username for each device gives the node the bit that it lacks.

## A warning in vain (K34)

One client joins, is shown M live, and names it. Another saw M on another node before it joined here, which a fast clock and a lagging stream allow, and lacks an older message that came before the join.
Both send the same bytes, and the stream brings the same. The node could ask M's keepers whether they held it before the join. But they stamp arrivals by their own clocks, and one keeper may lie or have lost its disk.
The stream's cursor at the join does not help, since lagging behind it is just the case in doubt. A fresh cursor from the keepers for each join would: a message beyond it was nowhere before the join.
**So this claim does not hold in full.** That read, for every channel of every login, would spare the warning whenever it succeeds. It has not been built.
On a second look it does not close the case either. A stream shows a message that one keeper alone holds, as on a store that is cut off, and a whole read elsewhere lacks it. The read would trade a vain warning for a silent skip.
**Tried:** no warning where the trail has the named message. The test then passes, and two of `naming_a_fast_message_seen_elsewhere_skips_nothing_silently…` skip a message in silence.

## A first try that gets no answer (K26)

A retry might be stamped again if it went to the same run of the same node, and that node knew that it never took the first try. The client would have to say which run it had tried, and the node remember each stamp that it took while a receipt was ahead.
That costs no round trip, unlike [the earlier options](a-reply-before-its-question.md#the-two-that-were-left). It changes the protocol and three clients, and a first try that is still on its way must then be refused too.

## A late message among expiring ones (K11)

[Cursors in read marks](rooms-digests-in-read-marks.md) would mend it. [A join](a-join-takes-a-cursor.md) now makes the second read that they need, but from one cursor for a room, where marks need one for each account, and a new format.

## A publish that is later than a stream remembers (K37)

[The argument](one-stream-once.md#why-a-message-beyond-the-archive-must-end-a-stream) holds for memory of a fixed size. Stores refuse a publish that is a day old, so a day of each stream's ids on disk would do.
