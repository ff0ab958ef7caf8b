# What a lone append, a lone read and rest cost a store

**Problem.** The log was built for batches. At the target load a store takes five appends and a few reads a second, and shares its core with 39 other nodes.

**Method.** Three stores and a relay, release build, 19 MB in each log, on a machine with a load of 60 from other work. CPU and runs (times that a thread was
scheduled) come from `schedstat`, over 20 s, with both builds running side by side.

| for each second | before | after |
|---|---|---|
| at rest: CPU of the whole store, and of upkeep | 2,230 µs, 1,160 | 1,340, 210 |
| at rest: bytes read | 1.9 MB (4 MiB for a log over 40 MB) | 0.2 MB |
| five appends: CPU of upkeep, its runs, and all syncs | 1,350 µs, 4.0, 7.1 | 290, 1.1, 6.2 |
| five appends: CPU of the whole store | 7,110 µs | 6,250 |

| a page of 20, over all three stores, pinned to one core; three runs of 300 | before | after |
|---|---|---|
| CPU | 510, 506, 451 µs | 447, 425, 383 |
| runs | 7.0, 6.6, 6.1 | 2.7, 2.4, 2.0 |

1. **The scrub never rested.** It was half of an idle store's CPU, and six full stores would have read 25 MB/s from one machine's disk for ever. Only its first pass is now fast.
   The price is that damage which nobody reads is found within a day, not an hour.
2. **A small query is tried on the core's own thread,** with `RWF_NOWAIT`, and goes to a reader only if it would wait. At most two in a turn are, so a busy node's core does not become its reader.
3. **The manifest is not synced while only a length changes.** It still outlives a killed process. The other copy stays synced.

**What failed.** Writing small appends into zeros that were synced before is the usual cure for slow syncs, since the file's length then needs no update. It was built
(d4e2ade) and removed. 600 syncs of 400 bytes in each way, in turn:

| way | CPU | switches | bytes written | p50 |
|---|---|---|---|---|
| growing the file | 262 µs | 3.2 | 4,500 | 2.08 ms |
| 64 KiB of zeros ahead | 251 | 3.0 | 21,900 | 1.94 |
| the same, written page by page | 257 | 3.0 | 4,900 | 2.06 |
| the same, with `O_DIRECT` | 249 | 3.0 | 4,900 | 2.08 |

That ext4 has no journal, so the length was cheap already. With a journal the answer may differ, which was not measured. So a lone append still costs what it did, 270 µs and four
runs on its thread, nearly all of it in the kernel's sync. The profile of the rest is flat.
