# Mending keeps to a pace

**Found by** models, under load and testing suspected bugs (N50, K2, K47, K48). [An earlier try](an-overload-that-feeds-itself.md) had failed.

**How it showed.** 64 nodes with 600 quiet streams each use a third of one slow core. After 20 s of load, or a pause of 6 of the 24 stores, the core stayed full and nearly all requests were refused.

## What filled the idle network

We counted frames by kind, in the simulator and with a temporary build on real processes.

| | a minute after the fault | why |
|---|---|---|
| a pause, simulated | reads: 360 of 580 packets a second, most of them refused | 9,000 streams had lost their roots and asked for others at once. They were refused, and retried. After 15 s of that each also read history, 64 at a time on every node. |
| a step of load, real | resends, dials, word of deaths and retried starts | The kernel shares a core equally, so the busiest stores took 10 to 18 s for one turn, while most nodes were 150 ms behind. Timeouts allowed 3 s at most, so those stores read little but retries. |

A window cannot bound this. 64 nodes with one request each already make a queue near that at which work is shed.

## The fix

- **Starts and sweeps have a rate,** which halves while the usual link is slow and grows when it is not (`streams/budget/pace.rs`). It can fall far below one request for each round trip. Those that a user or a message waits for slow down only while most fail for load, and speed up only as some succeed.
- **A turn starts 16 quiet streams.** One alone costs six packets, and in company about two.
- **A retry waits with the quiet ones,** and beside a queue each failure costs three more turns.
- **A stall moves only as many quiet streams as have a turn.** The others stay until the link ends.
- **Slow links count as strain,** so a node with no requests of its own stops its checks and its word of deaths too.
- **A resend waits for a backlog of up to 15 s.** What the core hears of slowness is still 3 s at most.
- **Waiting for a turn is no absence.** If the reports join up, such a stream reads history only after a sixteenth of the retention, from 15 s to 5 minutes.

## Measured

Single runs on a busy host. The parts were added in two steps, and not measured apart.

| requests served of 60, from 60 to 90 s after the fault | step, real | pause, real | pause, simulated |
|---|---|---|---|
| before | 0 | 4 | about 0 |
| the rate for first tries, turns of 16, stalls, and no read after any absence | about 0 | nearly all | 60 |
| all of it | 60 | 60 | 60 |

| `slow-machines.py`, one run each: acknowledged; packets a publish | before, on a much busier host | after |
|---|---|---|
| plain | 49.6%; 116 | 100%; 109 |
| `--burst` | 88.0%; 129 | 69.85%; 148 |

Neither burst recovered within its 34 s. In a second pair the old build acknowledged 54%, and the new one 99.9% at 104 packets, and recovered in 4 s. So the host decides more than the build does. A quiet host gave 113 to 114 packets before.

Every delivery came in every real run that was left to finish, before and after. So K2's were late, as far as these runs show.

**Tests.** `an_overload_ends_after_a_pause_of_a_quarter_of_the_stores`, `a_crowd_that_subscribes_at_once_at_slow_stores_gets_all_its_streams`, and the script `overload_outlasts_its_load`.
`an_overload_ends_after_a_step_of_load` passed before too: simulated nodes get the core in order of arrival, so none starves. Only the script shows that way in.

**Cost.** Quiet streams are mended last. 90 s after the fault, 490 and 1,941 of 38,400 were still interrupted in the real runs, and 6,000 in one on a far busier host. The simulated pause takes about four minutes, most of them for 3,000 sweeps.
Its test first allowed just that, and failed by 42 streams after a later change. It allows six. In a seed that had not collapsed, the first step left 2,900 interrupted at 90 s, against 1,900 before.
Behind a queue of others' making, a node starts only two quiet streams a second.

**Wrong guesses.** That pacing first tries would end the step too. And that one stream at a time is gentlest: it mended a quarter as many for the same packets.
And that a pace may grow while nothing fails. In the crowd, failures took 5 s to show, and it had grown sevenfold by then: 88 of 1,024 streams started.

**Not mended.** K71 and K72 still fail their tests. K73 was not run again.

## The paces

Evidence can come for thousands of streams at once, so mending them keeps to a [pace](../crates/mesh/src/streams/budget/pace.rs). It halves twice a second while the network is crowded, and otherwise grows.

| work | slows down when | to at least |
|---|---|---|
| a start that a user, a neighbour or a message waits for | most starts are refused for load, or time out on a link with a backlog | two a second |
| starts of quiet streams, and of those that keep failing | the same, or the usual [backlog](../docs/internals/transport.md#slow-and-silent-peers) is over 150 ms | 16 in 8 s |
| sweeps of quiet streams, and after a failed read | the same | one in 8 s |

A backlog is the time that packets wait for the CPU at both ends of a link, so jitter adds none. Each awaited start that succeeds at once lets two more go.
A long line moves faster than that, and failures slow it further. A tip or a new user takes a stream out of the line. One that has waited 5 s says that it is interrupted.
From a usual backlog of 300 ms the node counts as strained: it skips its checks, and passes no word of deaths on.
