# Syncing the log's end before each answer was built, and taken back

**Problem** (K3). [The note of the log's end](the-logs-end-is-noted-beside-it.md) trailed by up to a second. Three backups that were written over the logs in place, after a power cut in that second, gave whole pages with holes.
Those are the very bytes of a slightly earlier power cut, so only a second sync before the answer can tell. That had been rejected on paper, and never measured.

**Measured** on 32 cores and one disk, three runs each, in turn, with that one line changed:

| `ledgerpost bench` | before | after |
|---|---|---|
| `main.toml`, 20 s: publish p50 in ms | 101, 100, 101 | 101, 102, 198 |
| its p99 | 443, 320, 284 | 294, 259, 741 |
| `throughput.toml` at 5,000 a second, no delay: p50 | 1.6, 1.6, 1.8 | 2.3, 2.5, 2.6 |
| the same at 200,000 a second: acknowledged | 94%, 95%, 81% | 82%, 93%, 91% |
| the host's CPU seconds for all three | 1,026, 1,020, 1,056 | 1,072, 1,090, 1,141 |

In the last run the machine waited 22 s for its host's CPU, against 3 s or less in the others.

**Wrong at first.** I kept it, as 89f0b48e: it cost 0.8 ms a publish on this disk, and about 6% of the host's CPU, and the case passed. I had measured no slow disk.
`slow_sync_caps_writes`, with syncs of 200 and 300 ms, then had 22 and 51 of 150 publishes refused, where 0.5.0 has none. A publish waits for the batch before it and its own, so four syncs in place of two.

| option | verdict |
|---|---|
| Sync the note while the next batch is written. | Counted: a publish still waits for three syncs on average. |
| Wait for the note only where syncs are quick. | Not built. It would protect most stores, but the promise would then depend on the disk's speed at that moment. |
| **Take it back.** | A slow disk is an ordinary fault. The hole takes three backups copied in place, and a power cut within one second. K3 stays open. |

**The test was replaced.** `power_cut_takes_the_logs_end` put the earlier note back by hand, which no sync can prevent. It now takes whatever was not synced, and fails on 0.5.0 in each of two runs.
My first replacement passed on 0.5.0 too: `cp -a` replaces a file that has a second hard link, and the births caught that.
