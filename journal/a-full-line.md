# On a full line, send a tail in place of a copy

**Problem.** A node that publishes 1.1 Mbit/s on a 2 Mbit/s line has no room for second copies, so they stop. Its p99 was then 277 ms, against
about 100 on a free line; the target is twice. A lost request was noticed only by a timeout, which the line's own queue stretches: the
margin is the mean excess and four deviations, about 75 ms there.

**Options.** One store publishing to 40, for 30 s, at 40 ms and 2% loss. The runs shared a busy machine, so 20 ms is noise.

| in place of a copy | p50, p99 ms | hedges |
|---|---|---|
| nothing | 112, 277 | 181 |
| **a short packet that says how many segments there are** | 111, 237 | 10 |
| and copies return only with time, not with timely packets | 111, 233; 109, 243 | 16, 15 |
| and copies never return | 109, 222 | 8 |
| and the tail goes even while round trips are late | 109, 224 | 11 |
| copies never return, and the path loses nothing | 106, 169 | 2 |

The receiver already asked for a gap, so the tail needed no new packet type: it is a bare acknowledgement.

**Wrong guess.** Probing for room was the suspect, since each probe builds a queue. Never probing gains only 15 ms, and a line that frees up would never
get its copies back. Most of the rest is the traffic's own queue: bursts of 4 kB take 16 ms on this line, and with no loss and no copies the p99 is already 169.
One round trip of repair on top of that cannot stay within 200, so **twice a free line is missed**. Parity over several packets would save that round trip,
but a link here carries a dozen packets a second, too few to group.

With a relay as the publisher (`slow-line.toml`) the same change gave 298 and then 259 ms. At 1.6 Mbit/s all 5,678 were acknowledged, with a p99 of 354 ms.
