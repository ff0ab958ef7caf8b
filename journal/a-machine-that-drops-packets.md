# A machine that drops packets

**Problem.** [Among 40,000 nodes](the-full-size-again.md), one slow machine stayed overloaded for minutes after a calm load, and owed 77,000 deliveries. We blamed its nodes' catching up. Its counters say otherwise:

| thousands of packets sent | acknowledgements | resends | knocks, resets and handshakes | hellos and pings | history | deliveries |
|---|---|---|---|---|---|---|
| the median machine | 91 | 25 | 15 | 8 | 142 | 132 |
| that one | **431** | **329** | **305** | 64 | 73 | 44 |

Links do not end while packets wait for the CPU, since every timeout grows with the stated backlog. So these packets were lost or held up *before* the socket. The machine's tunnel took most of a core, which makes it the likely place. We have no count of its drops.
This is congestion collapse. A link that carries a packet a second has no window to cut. It tries a segment up to nine times, ends, and is knocked at, greeted and given its streams again. All of that goes through the same queue.

## Reproducing it

`slow_machines.py 0-5 workloads/harborline.toml --cells 32 --cost-us 30 --choke 5000` gives one machine of six a queue of 50 ms that both directions share. It carries 1,200 packets a second for 10 s, and then 5,000. Calm takes about 2,000.
The machine then shows the same mix of packets as the real one, and delivers nothing.

## Options

One run each, on a host that had other work. The figures are that machine's, 20 to 35 s after the squeeze. Rows with a star also had an early form of [proof by reports](the-root-keeps-time.md).

| build | then carries | packets sent a second | resends | knocks and resets | recovers |
|---|---|---|---|---|---|
| before* | 5,000 | 7,300 to 8,400 | 3,500 | 800 | no, and it sends no deliveries |
| **both changes below*** | 5,000 | 2,300 to 3,500 | 400 to 1,100 | 45 | its publishes are all acknowledged after 12 s |
| a backlog in proportion to the resends, about 600 ms | 3,500 | 3,600 | 1,450 | 280 | no |
| a backlog that doubles while they last, up to 3 s | 3,500 | 3,000 | 1,250 | 190 | no |
| and requests are shed by that backlog | 3,500 | 3,000 | 1,300 | 150 | no |
| the backlog, and a link pauses for it after a segment's second loss | 3,500 | 1,900 | 500 | 70 | no, but links last |
| the same after a first loss, and shedding | 3,500 | 2,000 | 430 | 90 | no |

Commit 72d6ed43 has the trial build.

**Decision.** A node whose segments mostly need several tries states a backlog, and a link that has lost a segment twice pauses for as long as either end's backlog.
The backlog already lengthens timeouts, keeps links, merges deliveries, slows dials and turns requests away, at both ends and in 0.4.0 too. So no frame has changed.

**Longer timeouts alone were too weak.** Over half of the resends answer a reported gap, at once, and new segments never wait. Hence the pause.

With everything below too, one whole run at 5,000 acknowledged 94.7% and made all 97,819 deliveries, one of them only in the drain. Their p99 was 37 s, and the machine still sent 2,500 packets a second at the end.
One run of `--faults --cells 32` on six cores had 1.1% fail with a quorum, a delivery p99 of 16 s, and 185 packets a publish against 111. That is within the spread of earlier builds.

## What else kept it full

With the links saved, the healthy machines still made 100 reads a second that nearly all found nothing, many of them at the choked machine's keepers.

- The hold for order read to prove its case. It [no longer does](the-root-keeps-time.md).
- **Each failed publish had its topic's whole crowd read.** Keepers [echo](a-copy-is-no-news.md#a-home-that-returns-empty) a copy that cannot settle, some 13 s later, and an echo may hide a retry. So every subscriber swept, and asked for dates.
  But a running feed reports every try. Only a feed's first report, which comes from the disk, can hide one. An echo of a given message now calls for a read only there.
  In the simulator, a home's empty return now costs a subscriber one read, where it cost five or six. Its gain on real processes was not measured alone.

A first report is known by reaching 40 s back. That of a keeper which has caught up more recently does not, so it could hide a retry from a user who joined a shared stream in between. Every other holder would have to hide it too.

## What is left

- **With 1.7 times the calm rate the machine does not recover,** and with 2.5 times its line stays full for half a minute. Lost segments are all sent in the end, however stale.
- The first seconds of a squeeze still end links, since it takes twelve acknowledgements to notice.
- A line that always loses 30% each way now counts as full, and its timeouts grow to 3 s. Nothing tells the two apart.
- A machine that is full with no loss was not studied again, so `overload_outlasts_its_load` stays open.
- With `--faults`, a trace of 60 s found that five in six of the others' messages that came over 2.5 s late met no move, sweep or tip at their subscriber. So they were late before it, most likely as slow or failed publishes.

## Wrong guesses

- That reading cost more than following. The overloaded machine sent half the median's history.
- That a witness which lags makes a crowd sweep. Every gap that we sampled looked like an echo.
- That one link's losses could count. A lone narrow line then paused itself, and a test of uploads failed. Only quiet links count now, and never one link twice in a row.
