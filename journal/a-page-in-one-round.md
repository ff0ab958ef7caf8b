# A page's tail was second rounds, and lost packets

**Problem.** A page of `main.toml` had a p99 of 275 ms against a target of 200, and took 13 to 15 packets. Two relayed round trips are 87 ms.

**How we knew.** A temporary build printed each page's rounds and time in the simulator, with the ages of the messages that a second round fetched.

- One page in twelve took a second round, at 170 ms or more. The keeper that sends the records lacked a message which another listed. Over half of those had only just arrived.
  The rest were up to 3 s old: a home had been passed over, and the spare had not yet carried its copy there.
- One page in four lost a packet, which costs 57 ms. Two losses in a row make 204 ms, so even empty pages had a p99 of 207.

## Three changes

1. **A bit for each cached message.** Keepers listed all 50 keys of a busy topic, though the reader had named them. They now send a bit for each, and one digest of the whole ids.
   Without the digest, an author who found two messages with one print (2³² tries) could have one shown for the other. If it does not match, the round is read again without the cache.
   The sender also no longer reads those records from its log.
2. **Fresh records go with the keys.** A home adds what it got in the last 80 ms, and a spare what it got in 3 s, while the answer stays under the 2 KiB that need no signature and cost nothing more.
3. **A read's requests, and the last packet of its answers, are sent twice** by a node with CPU to spare.

`main.toml` in the simulator, 10 s, one run each:

| | pages with a second round | p99 ms | bytes a publish |
|---|---|---|---|
| before (bytes from a run of 30 s) | 8.3% | 266 | 24,646 |
| 1 | 8.7% | 267 | 23,493 |
| **1 and 2** | 4.1% | 235 | 23,899 |
| with 6 kB from a spare | 3.9% | 236 | 23,784 |
| and 4 kB from a home | 2.3% | 232 | 24,263 |

On real processes at 64 nodes, the two took a page's packets from 12.6 to 11.5, in one run each. The larger answers were dropped: they need signatures, and gain 3 ms.

With the real transport in the simulator, 8 s, one run each:

| sent twice | page p99 ms | all packets a publish |
|---|---|---|
| nothing | 233 | 49.5 |
| requests | 202 | 56.0 |
| **requests, and each answer's last packet** | 191 | 60.8 |

On real processes at 32 nodes, with both running at the same time on the same cores, three times:

| | page p99 ms | node CPU s | bytes a publish |
|---|---|---|---|
| without copies | 186, 195, 200 | 30.1, 28.1, 26.6 | 25,000, 24,600, 24,700 |
| with | 148, 183, 167 | 30.2, 27.4, 27.0 | 28,500, 25,400, 28,000 |

Copying every packet of a page gave 141 ms where the others had 227, for 28% more bytes.

## Who has CPU to spare

On loopback a copy is nearly free. On a one-core machine, packets are what fills the core. The first rule was the transport's own *at ease*, but imitated machines that were 59% busy often passed it:
requests alone took their copies from 8.5 a publish to 13. So a node also needs more than one core. The simulator's nodes count as having one.

## What cannot be saved

A relayed page needs four keepers, so ten packets, and a relayed publish eight. A full page that is not cached is 50 records of about 620 B, or 23 packets on each hop.

**Sharing a read among the nodes behind one entry** was only computed. A page must hold all that was acknowledged before it was asked for, so reads can share only by waiting for each other.
At 2,000 nodes the busiest topic is read about 17 times a second, through many entries, so a wait of 40 ms would seldom find a second. Each origin also needs its own proofs.

**Wrong guess.** That second rounds were the whole tail. Without any, the p99 would still have been over 200 ms.
