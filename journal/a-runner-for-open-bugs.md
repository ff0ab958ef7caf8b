# Open bugs run in CI, and cannot make it flicker

**Problem.** About 130 bugs were shown by scripts outside the project. A script exits with 1 both for its bug and for a failed set-up, and many need to win a race.

| option | result |
|---|---|
| Any exit with 1 is the expected failure | In the first run, 5 of 130 exited so without reaching their case. One was a `NameError`, since ruff had removed an import that a `*` passed on. |
| Every open case must show its bug | 5 more passed in that run. Even one miss in 500 for each case would fail a quarter of all runs. |
| Rerun those that miss | It hides the faults that show only sometimes. |
| **A pattern for each case's last line; a fifth of the open ones may miss** | Chosen. A broken driver or a missing program makes many miss at once. A mended case must pass. If its set-up loses a race that its row names, it is set up again, up to six times in all. At first that was a miss too, and `removal_in_a_partition` missed in most runs. |

**Cost.** A single open case can rot, and CI only lists it, unless it crashes. `--strict` finds those.

**Wrong guess:** that nearly all cases only wait, so that eight can share four cores. About 25 need the cores, and the two on sign-ups got through only 770 and 1,930 of their 3,500 steps. Hence the weights. Those two were short of syncs too, and now keep their data in memory.

Each case has its own namespaces. Two scripts empty `/dev/shm` of all nodes' notes, and most choose ports by probing, so they could not otherwise run side by side.
