# Fellows audit old messages

**Problem.** An origin audited a message once, in its first minute. A store could delete everything after two minutes and stay in credit, and nobody
made its copies again: the comparison of logs shows the gap only to the store that has it.

| option | result |
|---|---|
| origins alone, with samples kept for longer | Built, and kept, because origins are who pays a store. But a link has one sample for each range of ages, so in a model of one link a store that keeps for a day is convicted within 200 hours. A restart forgets the samples, and spares, which must make the copies, may never publish. |
| one sample, fetched again at doubling ages | reasoned only: the first fetch tells the store which message to keep |
| **fellows draw from their own logs** | They need no memory, and drawing by byte catches a cheat in proportion to the room that it saves. |

A challenge is a hash with a nonce and not a read, so it is two small frames, and moves no balance that an idle link would then have to sign.
A store sends about two challenges and two answers in 20 s.

**Spares.** The homes could tell them whom they distrust, but opinions are never passed on. So a home sends only the message, and the spare asks every home
for it. A liar can make one up, and so make spares copy a span needlessly. That costs the honest homes no standing, which only a message from the auditor's own log can.
Asking for a third witness would stop the liar, but would also leave one copy where two homes cheat.

**A wrong guess.** The first version convicted on three misses of the *same* acknowledged message, seconds apart. A trial at once blamed an honest store: it had lost its disk,
and the message came from a clock four minutes fast, which repair did not yet compare. So three misses must be of different messages, and
one message must stay missing for 20 minutes, which covers the clocks that keepers accept and a full comparison.

**On real processes.** Five stores hold 200 messages whose origin has stopped. With a retention of ten minutes, one store deletes after 100 s. By 220 s three of its four
fellows distrust it, and by 240 s every message is on three other disks. (`forgets-after.json` beside a cluster node's config makes it such a store.)

**Left open.** A store that fetches each challenged message from a fellow passes. Leads, and who is challenged, have [since changed](who-is-inspected.md).

## The finer rules

Fellows do not draw a message in its first 20 minutes or last 40, nor past 30 days. A store is blamed only by a fellow that drew the message, and only for the time that it said it was ready.
