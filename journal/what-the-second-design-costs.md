# What the second design costs on one machine

**Problem.** Datagrams, two hops, one feed, signatures, allowances and quotas had each been measured only beside other work.
Timed on a quiet 32-core machine, three alternating runs each, the relayed workload had gained and throughput had lost.

| | a06651c | d340025 |
|---|---|---|
| `main.toml`, 30 s: publish p99, ms | 144, 142, 146 | 99, 99, 138 |
| its CPU, s | 447, 411, 424 | 398, 395, 416 |
| its bytes for a publish | 40,300 | 27,800 |
| `throughput.toml` at 200,000/s: publishes a CPU-second | 80,100, 88,600, 87,400 | 63,000, 68,500, 58,900 |
| its bytes for a publish | 658 | 949 |
| refused at 500,000/s | none | none, 1.7%, 7.7% |

## Throughput

The guess was the new transport, which copies a byte three times on its way in. The profile said no: its copies are about 1%
of the samples, and quotas and allowances are less. A first profile also blamed checking signatures, a third of the event
loop. That was the bench reading pages back after the traffic: profile only the seconds of load.

Two causes were real.

- **[Signatures](signed-messages.md).** A message of a full batch grows by 129 B, which is hashed and copied on three
  nodes. Signing and the extra hash are about a fifth of the gateway's thread. That is the price of a promise, and it stays.
- **Cache misses on a record's header,** 12% of the event loop, which is the thread that limits the peak. A keeper read a
  record's time after the disk had synced, when its bytes had long left the cache. One such miss, on the topic, had been patched
  before with a copy in the keeper's queue, and the next caller brought it back. So `Record` now holds its topic and key
  itself, for 24 B more, and the copy is gone. Counted against the loop's SHA-256 samples, which are fixed work, the loop went
  from 10.3 to 8.9 in one pair of profiles on a busy machine.

A bundle's check that its records share an origin now takes the first miss, 3% of the loop.

## The relayed workload

Bytes fell by 31% and CPU by only 6%. A profile at a quarter of the size has no peak to cut: 32% is the kernel, 11% is curve
arithmetic that the first release did not do, and no other function passes about 3%. Nothing was changed for it.

## Timed again

The change to `Record` did not show in a timing. On another machine of the kind, 058664b made 53,200, 61,000 and 65,300 publishes a
CPU-second at 200,000/s, against 76,500, 82,900 and 96,900 for a06651c: 0.74 of it, where d340025 had 0.72. It still refused at
500,000/s, in all three rounds. The host withheld CPU in the first two, and the two commits were not timed against each other.
So the profile is the only evidence for the change, and the misses may just have moved to the next reader of the bytes.

Not tried: hashing arriving records off the event loop, and sending a batch's signature once for a bundle.

Two figures are worse than the first release's, and were not looked into. The delivery p99 of `main.toml` rose from 270 ms to 360.
`busy-node.toml` had a p50 of 91 ms over 45 s, where that release had 53 ms over 90 s.
