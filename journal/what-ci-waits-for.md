# What CI waits for

**Problem.** `.ci/run` took 31 minutes on 32 cores, against a target of 20. Tests of real nodes fail when they are starved, so each part has cores of its own.
Two runs gave these seconds:

| part | cores | seconds | core-seconds held |
|---|---|---|---|
| builds and lints | 32 | 412, and 136 with more in the cache | |
| `simulated` | 14 | 746, 798 | 11,000 |
| `rust`, `python` | 8 | 612, 613 | 4,900 |
| `web` | 6 | 363, 461 | 2,400 |
| `siblings`, `community` | 4 | 354, 379 | 1,500 |
| then `next-release`, `last-release`, `homes`, `sample`, `rooms` | 32 | 132, 136 | 4,200 |
| then `bugs` | 32 | 400, 419 | 13,100 |

**Done.** The gains are worked out from those runs and a dry run of the schedule, and not timed.

| change | gains by itself |
|---|---|
| The third phase runs on the 18 cores that waited for `simulated`. No part has fewer cores | about 120 s |
| The debug program is built with the tests' features. `cargo build -p` and `cargo test --workspace` had differed in eight libraries' features, so our crates were compiled twice, in turn | up to 200 s. Nothing where the release build is the slower one |

That leaves 24 to 27 minutes. nextest now lists each test that takes over a minute, since its logs had no times to order by. Those known to be long already go first.

**What limits the rest.** The parts hold 37,000 core-seconds, which are 19 minutes of 32 cores before any build. No schedule reaches 20, so less must be held.

| option | why not yet |
|---|---|
| Simulations at idle priority on all cores, beside the parts that mostly sleep | Up to 6 minutes. But Linux shares the CPU among sessions first (`sched_autogroup_enabled`), and priority counts only within one. It needs a cgroup with `cpu.idle`, and many runs to trust |
| More cases of bugs to a core | The 376 light ones hold 5,500 core-seconds. With 22 on three cores, 3.7 times as dense, they and the 17 next in weight took 11 minutes, and three failed that pass when they have room. With weights for those, this is the cheapest next step: about 2 minutes |
| Simulations at `opt-level = 3` | A release build plays `quick.toml` in 7.6 to 9.0 s of CPU, and a debug build in 11.8 to 12.5 (three runs each, in turn). So at most 110 s, with the assertions off, less another build |
| Moving mended cases to the simulator | The real gain, but case by case. Many are about files, signals and clients, which it lacks |
