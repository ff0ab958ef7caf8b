# A window that ignores scattered loss

**Problem.** At 2% loss a loss-based controller takes every link for full. A fixed window would be
fast, and would crush a line that really is.

**Built.** quinn's Cubic and BBR, and our own controller, which judges each round trip by its
shortest delay and its share of loss. All are in commit 76c188c, chosen there by `TRIAL_CONTROLLER`.
The `chain` example, 30 s, 40 ms round trips, on a busy machine, just before quiet links were
given their quick recovery. The 20 Mbit/s rows beside bulk have no jitter or loss. Cells give the requests' p50 / p99
in ms, and the bulk flow's rate.

| case | Cubic | BBR | ours |
|---|---|---|---|
| three hops of quiet links, 2% loss | 134 / 156 | 134 / 157 | 134 / 161 |
| one link, 5,000 requests/s, 2% loss | overran its queue | 45 / 57 | 45 / 53 |
| beside bulk, 2% loss | 131 / 360, 0.25 MB/s | 45 / 109, 5.7 MB/s | 45 / 107, 5.9 MB/s |
| beside bulk, 20 Mbit/s, 500 ms buffer | 194 / 210, 2.31 MB/s | 193 / 210, 2.31 MB/s | 72 / 117, 2.16 MB/s |
| beside bulk, 20 Mbit/s, 10 ms buffer | 65 / 93, 1.74 MB/s | 51 / 256, 1.92 MB/s | 62 / 157, 2.07 MB/s |
| bytes sent for each delivered in that case, Cubic = 1 | 1.00 | 1.85 | 1.03 |
| 32 links sharing 20 Mbit/s, 2% loss | 51 / 150 | 50 / 147 | 50 / 143 |

**Choice.** Ours. Cubic cannot carry a busy node. BBR matches ours until a line is full; then it
keeps a queue as long as the application lets it, or sends nearly twice what gets through. A store that is
repairing over a home line is exactly that case, and its publishes wait in the same queue.

**What it costs.** 7% of a deep-buffered line. On a shallow one it overshoots more than Cubic before it
cuts. By design it will lose to a loss-based flow that fills a deep buffer; that was not measured.

**Wrong guesses.**
- A fixed cut to 70% never emptied the queue, so the remembered shortest round trip crept up to
  include it: p99 196 ms behind the deep buffer. Cutting in proportion to the delay gave 117 ms.
- On a quiet link a round is one packet, and one lost acknowledgement makes it all late. A thin round
  now takes two in a row, and a link that hardly uses its window gets it back by doubling.
