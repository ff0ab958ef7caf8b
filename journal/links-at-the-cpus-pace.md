# A machine that came back drowned in its own links

**How it showed.** On [fifty real machines](fifty-real-machines.md), one that returned sent 56,000 handshake packets for 6,700 links, and the others kept 79% of their publishes.

**Causes,** from logging each dial, knock and closed link under `scripts/slow_machines.py --faults` and `--start-only`:

| cause | remedy |
|---|---|
| Forty nodes had 16 dials open each, which is 1.6 s of their one core. | Dials are one backlog apart, and 250 ms at most. |
| Every neighbour dialed too. A node answered the knock, and then ignored the five calls, being too far behind. | Knocks are answered in the turns that its own dials leave. |
| Each lost neighbour first got a dial of five packets. | It gets a knock. An unanswered one counts as a failed dial, or users heard of an old debt in place of an outage. |
| Knocks came at 800 a second, whether or not the machine had time to read them. | Each waits a second longer, up to 8 s. Under 16 neighbours nothing changes. |
| A busy store left new links' hellos unread for 5 s, since those have a poor rank. In a starved run, most handshakes at stores ended so. | Every hello is read first. |
| All nodes of a cell dialed its stores in one order. This was found by reading. | Each starts at its own position. |
| A relay that lacked keepers asked the others about them, up to 14 times a second. | Many questions wait while they grow fewer. |
| The handshake's X25519 was portable code, a tenth of a returning machine's time. | aws-lc's. Not timed by itself. |

Each process also spent 70 ms seeding aws-lc from CPU jitter, a quarter of the machine's first 12 s. That is a matter of the build.

## Figures

The machine had a load of 50 to 150 from other work, and **no row has the three runs that it should.** Three further real runs with faults, whose cores were taken by that work, kept 90%, 84% and 82%.

The build with all the remedies also answered no knock while 400 ms behind, where today's answers one in twenty.

Simulated: 400 nodes on ten machines that are 59% busy; one loses power for 15 s, and later one is cut off for 10 s.

| build | the others' publishes | their p99 | handshake packets a publish |
|---|---|---|---|
| before | 98.4% | refused | 11.6 |
| pace, knock first, welcome in the hello | 99.1% | 5.4 s | 11.7 |
| the same, but one knock in four is always answered | 98.2% | refused | 13.7 |
| pace and knock first, with other changes to streams and the gate | 99.3% | 2.8 s | 12.0 |
| that, and knocks up to 4 s apart | 99.7% | 1.0 s | 8.1 |
| all the remedies | 99.8% | **765 ms** | 6.8 |

Real processes, 320 on eight imitated machines:

| | before | pace and knock first | all the remedies |
|---|---|---|---|
| `--faults`: the others' publishes | 94.9% | 96.0%, 96.5%, with the welcome in the hello | 96.8%, with changes to streams |
| ready after the power is back | 8 s | 8 s, 4 s | 7 s |
| `--start-only --cells 1 --cost-us 175`, where a store has as many links as among 2,000 nodes | not in 150 s | 31 s | 20 s, 21 s |
| the same at 300 µs | not in 150 s | not in 150 s | not run |

There an eighth of 48 stores fail, and the slowest machine is saturated throughout, so some groups have no three keepers whatever links cost.
Fifty real machines had the middle column with the changes to streams. They kept 96.9%, but started in 59 to 91 s, which led to the rest.

## What failed

**Answering more knocks.** Four ignored knocks cost as much as a link, so it seemed cheaper to let a store take its links. But each link brings subscriptions and reads, and the backlog rose from 0.5 s to 2 s.
A store that is not linked costs the others less than one that is drowned.

**Pace alone.** It made waiting longer, and waiting was not free: knocks and questions kept the slowest stores 15 s behind, for good.

**Pacing every dial.** The burst test of `slow_machines.rs` then took 25.9 s for 17.8, though five other seeds moved by under a second. Up to eight dials are now not held, which restored it. That may be luck.

**The welcome in the hello** makes a link of four packets for six: the dialer's `Place` and its acknowledgement go. It is on the branch `welcome-in-the-hello`.
It shifts every simulated start by half a round trip, and six tests then fail. They were not traced; one is `a_new_stream_gives_no_earlier_message_after_two_stores_restart`.

**Keeping links through a cut** was only reasoned about. Keys alone save two packets of six. Keeping the core's link too saves four, but excuses, health and quick refusals all begin when a link ends,
and streams leave after 400 ms either way. A machine without subscribers had all its links 4 s after a restart, so it is not handshakes that make a heal slow.
