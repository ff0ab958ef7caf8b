# A refill that slowed down, and cold pages that grew with the log

**Problem.** A store with 20 million messages among five began its refill at 85,000 messages a second and ended at 20,000. On it a cold page's p99 was 41 ms, in 167 disk reads,
against 17 ms at a tenth of the data.

**Cause.** A search passes a segment over by its first and last time of sending. A refill appends several spans side by side, each at its own point in history, among new publishes.
Every segment then seems to cover nearly all of history. Each copy's search for a duplicate read a block from every index that might have its topic, once there were more than the 16
that keep a filter of ids. Pages did the same for the next 30 days. And a page made its reads one after another.

**The floor.** A copy need read nothing, so it should cost what a publish does: 0.5 µs. At the default rate of 16 MiB/s, 340-byte records leave 20 µs each, and the smallest 7.
A cold page of 50 must read 50 records wherever they lie, and an index block for each segment. But only the records depend on the indexes, so it need wait for the device only twice.

| option | verdict |
|---|---|
| a filter of ids for every segment | Reasoned only. 51 MB for a full store, 1% of 240 segments is still two reads a copy, and pages gain nothing. |
| the merge tells the log that a copy is new | Reasoned only. That is known as of the comparison, and a refill compares once, at its start. A wrong word would double a message in the sums. Pages gain nothing. |
| copy by topic, not by time | Reasoned only. Pages would be quick, but the source reads at random and no segment expires for 30 days. |
| a second open segment for copies | Reasoned only. It would also free their room on time. But recovery relies on one torn tail, a batch would need two syncs, and spans would still be mixed. |
| merge segments in the background | Rejected before: see [the index](log-index.md). |
| **the index names its stretches of time**, each with a filter of topics | Chosen. An ordinary segment has one, and its file is as before. |
| **prefetch** once a read has missed the cache | Chosen. `posix_fadvise` needs no threads and no second kind of IO. |

A stretch ends at a gap into which an eighth of the segment would have fitted at its usual pace. A share of the whole range would not do: one sender with a wild clock would hide every gap.

A page prefetches in waves. It reads one block, and guesses from the yield how many more segments it needs, plus a quarter. So a busy topic reads no more than before.

## Figures

`bench refill` copies 4.5 million messages over 100,000 topics (Zipf 1.0, a month's pace) on tmpfs. CPU for each copy's append, in three runs of each:

| | first fifth | last fifth |
|---|---|---|
| before | 0.73 to 0.79 µs | 8.6 to 9.7 µs |
| after | 0.57 to 0.80 µs | 0.65 to 0.73 µs |

The source pays 0.5 µs to list a message, and 1.5 to 1.9 to fetch it, against 0.7 and 1.4 to 1.6 before. I had expected lookups that go segment by segment to make fetches cheaper. They
did not, since a fetch is in order of topic already and mostly meets one segment.

Each change by itself, on ext4 and a busy machine. One refill of each, and the worst of three readings of its copy:

| | append, last fifth | cold page deep in a busy topic, p50 | cold page of any topic, p50 |
|---|---|---|---|
| before | 9.2 µs | 901 µs | 641 µs |
| prefetching and lookups by segment | 6.8 µs | 407 µs | 276 µs |
| with stretches too | 1.4 µs | 180 µs | 295 µs |

Cold pages of any of 30,000 topics, on a log that was never refilled. Old and new in turn, three times, and the worst of each:

| | 0.4 GB, 10 records a page: p50, p99 | 4 GB, 43 records a page: p50, p99 |
|---|---|---|
| before | 0.33 ms, 2.1 ms | 2.5 ms, 8.7 ms |
| after | 0.17 ms, 0.85 ms | 0.69 ms, 1.5 ms |

So at ten times the data the p99 is 1.8 times as long, where it was 4.1. But the three pairs gave 2.7, 1.4 and 2.7, so the aim of 2 is not surely met, and the median is still four times as long, as the page has four times the records.
This disk answers in 25 µs, since its host caches it, and what is left is mostly the kernel's work for each read. The count of waits is what carries over to a slower disk:
a page over 50 segments waited 100 times, and now waits at most 4 (`a_cold_page_over_many_segments…`). A spinning disk gains only by ordering its seeks.

With real nodes, five stores on loopback and eight cores, one run each. These include the [changes to merging](sources-by-their-speed.md), and the old program was not run beside them.

| messages of 254 B that were copied | `repair_rate` | a second, in each fifth | CPU each, first and last fifth |
|---|---|---|---|
| 10.8 million, 3.9 GB | 1 GiB/s | 245,000, 243,000, 270,000, 278,000, 177,000 | 5.4 and 7.2 µs |
| 2.1 million | 16 MiB/s, which is 66,000 | 72,000, 65,000, 67,000, 68,000, 59,000 | 12.2 and 6.3 µs |

Both have a slower last fifth, and I did not find out why. The first run read 2.3 kB for each message then, when all its spans were ready and it served again.

**Not mended.** A segment that mixes copies with publishes keeps its room until the newest expires.
