# One harness for the cases of bugs

**Problem.** `tools/bugs/drivers` had grown by one file for each hunt: six launchers, six kinds of user, three IRC clients, four WebSocket handshakes and three
copies of BLAKE3, under names such as `leads_net`. None was typed. A new case took whichever file its author had met first. But the 374 scripts are tests of
races, so a merge must not change what one does, or when.

| option | why not, or why |
|---|---|
| rename and annotate only | The copies stay |
| one behaviour for all: one pause between retries, one way to start | Tidiest, but it changes the timing of many cases, and one that no longer meets its race passes for nothing |
| **one implementation, with each difference as a parameter** | Chosen. `Pace` holds a user's timeout, pause and patience. `Network` has one `join`, and `grow`, `start` and `session` keep their own pauses |
| one driver at a time | Most cases use three or more, so each would have been changed and run three times |

A script ported the cases, and `mypy --strict` found what it had missed: 236 errors, and 370 once all functions had types.

**What did change.** Nodes have other names and ports. Those that logged to nowhere log to a file. A run's own environment adds to the script's, where some
replaced it. A failed set-up always exits with 1. When a case has ended its nodes are killed, where 73 cases stopped them in turn.

**How it was checked.**

- Each case's numbers and strings were compared with those of its old script, and every difference was read.
- All 424 rows ran, and each went as its state says. Of 387 last lines that were compared with the last CI run's, 386 differ only in figures and paths, and one in how a connection broke.
- They ran on three cores, up to 3.7 times as densely as in CI. Four that need CPU failed so, and passed in one more run at CI's density: `dead_topic_refuses_other_streams`,
  `jitter_keeps_streams_waiting`, `slow_chapter_pages` and `large_store_is_never_excused`.

**The port's own mistakes.** It turned `restart(a if x else b)` into `a if x else b.restart()`, and dropped a `JOIN` along with the list that held its answer.
The first showed only because mypy complained of another thing on that line, and the case would have passed without its fault. That is why constants were
compared: a mended case that passes proves little about a port.
