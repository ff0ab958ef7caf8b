# Large publishes take turns on a slow line

**Found by** a model, testing suspected bugs (N52).

**How it showed.** On a line of 1 Mbit/s, one sender got 1.6 messages of 20 kB a second acknowledged, and sixteen together almost none.

**Cause.** The gate counts requests. It let all sixteen in, and their 48 copies shared the line for 8 s. A proof counts for 3 s.

**Fix.** Publishes of 4 KiB or more first pass a window of bytes (`client/errands/bulk.rs`). It holds what the line was last seen to carry in a lone publish's time and 400 ms more. One may always go. Smaller publishes do not wait for it.

| sixteen senders, on real nodes | acknowledged a second | with `uplink` declared |
|---|---|---|
| the gate's floor counts bytes | 0.07 | 0.47 |
| **a window of bytes** | 2.04 | 1.76 |

**Wrong guesses.** That only the floor let them in: a gate that calms down opens to sixteen again. And that 700 ms would do. In the simulator publishes then took over a second, which calls in the spares, and 6 were acknowledged where one sender got 81.
That version also took its first sample for a lone publish's time, though three had shared the line.
The next began at 64 KiB and grew by the measured rate alone. Two tests of fast topics failed: on round trips of over 400 ms it never let a second publish go.
Beginning at 1 MiB mended those, but the first burst's retries then filled a slow line for 33 s. So it begins small, and takes the quickest handshake's time as the path's.

**Tests.** `sixteen_senders_get_about_as_much_through_a_slow_line_as_one`, and the script `slow_line_acknowledges_nothing`.

**Cost.** A node's first burst of large publishes sends one, and the rest a round trip or two later. The lab's adversaries have no such window, so that their tests keep their load.

**Not mended.** A message whose three copies take over 3 s even alone (K75). A proof must be that fresh, and the only way to ask for one is to send the message again. That needs a new request, or smaller pieces of files.
