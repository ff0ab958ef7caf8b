# What the log did in release 0.1.0

One machine: a 32-thread AMD EPYC virtual machine with ext4, which other work kept at a load
average of 30 or more throughout. Records are 340 bytes, and topics are Zipf 1.0. "Cold" means that
the files were dropped from the page cache before each page; the virtual disk's host may still
have cached them.

```sh
cargo build --release -p ledgerpost-store --example bench
target/release/examples/bench fill DIR --batch 8192    # the peak: 2 GB over 10,000 topics
target/release/examples/bench read DIR
# For the full store, add to both: --gigabytes 15 --topics 100000 --rate 14
```

| appends at the peak | a second | CPU each, with kernel and upkeep | peak resident |
|---|---|---|---|
| batches of 2,048 | 872,000 | 0.5 µs | 66 MiB |
| batches of 8,192 | 680,000 | 0.9 µs | 68 MiB |
| batches of 2,048, on tmpfs | 2,325,000 | 0.4 µs | 50 MiB |

| reads, one thread | peak, 2 GB | full store, 15 GB and 34 million messages |
|---|---|---|
| opening, cold | 30 ms | 137 ms |
| peak resident, over all of these | 10 MiB | 35 MiB |
| cold page of up to 50, any topic: p50, p99 | 5.8 ms, 15 ms | 6.7 ms, 21 ms |
| warm page, topics by popularity: p50, p99 | 53 µs, 0.5 ms | 72 µs, 0.9 ms |
| warm page, any topic: p50 | 181 µs | 571 µs |
| warm page deep in the longest topic: p50 | 100 µs | 83 µs |
| absent topic: p50 | 0.5 µs | 3 µs |
| summary of a fifth of the history: cold, again | 14 ms, 0.4 ms | 100 ms, 0.8 ms |
| expiring half of the log at once | 0.3 s | 1 s |
| longest lone append meanwhile | 13 ms | 12 ms |

Filling the full store flat out on tmpfs, at 45,000 times its real rate, peaked at 94 MiB resident. If upkeep
falls more than one index file behind, appends write them.
