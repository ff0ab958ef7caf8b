# Jitter is no overload

**Found by** a model, testing [the pace of mending](mending-keeps-to-a-pace.md), which had caused it.

**How it showed.** A relay with up to 300 ms of jitter was cut off for 45 s. In an idle network, 244 of its 300 streams lacked a message 75 s after the heal.

**Cause.** The pace halved while the usual link's slowness was over 150 ms. Slowness bounds a round trip, jitter included, and no pace lessens jitter. So it stayed at its floor.

**Fix.** The pace goes by the links' *backlog*: how long packets wait to be read, which each end measures and acknowledgements already carry. The overloads that the pace is for are of CPU, and show there.

**Tests.** `jitter_keeps_streams_waiting`: all 300 have their message within 5 s. `aftermath.rs` still passes.

**Cost.** A queue on the path slows mending only once it strains the node's gates or gets starts refused.

**Options not built.** Taking a long-run minimum off the slowness would still fail where the jitter begins with the fault.
