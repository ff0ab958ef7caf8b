# IRC's `AFTER` was slowed by repeats on a fast topic with chapters

**Found by** the outside check of 0db368a. The case had held at e089ff1.

**How it showed.** 5,000 messages of 20 kB were published on 14 stores, two of which lost power three times. In 240 s, paging with `AFTER` gave 7,755 repeats and 12 `LATE_MESSAGES` warnings, and had 400 messages still to go.

**Cause.** A store that returns copies what it has missed, and those copies arrive after the named message. They were [dismissed](copies-are-not-late.md) only if two homes had that message from its publisher, and
otherwise taken for late publishes whose keepers had been replaced. But that also fails in every part that lacks the message. And since [a later fix](a-message-that-came-round-by-a-spare.md) it failed wherever two spares had stood in.

**Fix.** Nothing is guessed from the named message. Of one that is listed only as a copy, the other keepers are asked when they had it, as for any cursor. It is left out if two had it before.
That alone failed the check in two runs of three. The keepers were asked only about copies from the next 16 s, and one run had copies that were dated a minute late. They are now asked about all.
And a connection that pages on from a full answer now goes on from that answer's cursor, and looks for no named message at all.

**Test.** `what_keepers_have_copied_since_the_named_message…`. Its 140 answers had 11,907 repeats, and now have 1,644: the second or two that are given on purpose.

**Cost.** One more round trip, where a keeper has copied older messages since the named one.

## `LATEST` took that cursor too

A tester of this fix then lost late messages in 4% of visits. Over chapters the cursor can be in the midst of a lap, which leaves newer arrivals to the next, and `LATEST` stops before that. It now names the message again
(`latest_looks_for_late_messages_anew…`).

A reader that paused between full answers could skip what the last one had put off, [until laps were begun anew](a-named-message-that-too-few-saw.md).
