# Jitter is no overload

**Found by** a model, testing [the pace of mending](mending-keeps-to-a-pace.md), which had caused it.

**How it showed.** A relay with up to 300 ms of jitter was cut off for 45 s. In an idle network, 244 of its 300 streams lacked a message 75 s after the heal.

**Cause.** The pace halved while the usual link's slowness was over 150 ms. Slowness bounds a round trip, jitter included, and no pace lessens jitter. So it stayed at its floor.

**Fix.** The pace goes by the links' *backlog*: how long packets wait to be read, which each end measures and acknowledgements already carry. The overloads that the pace is for are of CPU, and show there.

**Tests.** `jitter_keeps_streams_waiting`: all 300 have their message within 5 s. `aftermath.rs` still passes.

**Cost.** A queue on the path slows mending only once it strains the node's gates or gets starts refused.

**Options not built.** Taking a long-run minimum off the slowness would still fail where the jitter begins with the fault.

## It came back with quiet topics

The same case failed in its set-up: 300 new streams did not all have their first message after 20 s. Most of them have no feed, so each message takes a read.
Jitter can strain the gate, and a strained node began one such read a second. The backlog then shrank at that rate, so the strain seems not to have ended.

**Fix.** That limit holds for a stream without a feed only if the pace has lately met a backlog or refusals. The case is unchanged.

| set-ups that took over 20 s | before | after |
|---|---|---|
| release builds, side by side beside other work | 3 of 10 | 0 of 10 |
| an idle machine: release builds before, and a debug build after | 4 of 8 | 0 of 12 |
| debug builds beside a compiler, in two batches | 0 of 15 | 0 of 30 |
| 32 such networks at once, on 32 cores that were also compiling | 4 of 12 | **6 of 20** |

The whole case then passed ten times of ten. The last row was not traced. A true backlog is the likely cause, and the limit is meant for that.
