# What 40,000 nodes cost, and how links stay under their caps

**Problem.** The overlay had run on at most 16 cells, and the simulator had to hold 40,000 cores in 20 GiB. We
expected link matching on a 16 x 16 grid to fail: a relay has about 33 places for 30 cells of unequal size.

**That guess was wrong.** The first run linked up in 4 simulated seconds and served every publish, at 2.88 hops.
What failed was the caps, with 68 links on a relay and 287 on a store, and memory: 20.0 GiB after 6 s of traffic.

**Caps.** Two rules overshot. A relay could go 16 past its limit to replace an untrusted neighbour, and a
store counted its grid links as one a cell while it accepted 40.

| option | verdict |
|---|---|
| drop the untrusted neighbour instead | Reasoned only: a freeloader would collect a new allowance from each replacement. |
| a fixed reserve of 16 below the cap | Reasoned only: the full grid leaves 3 spare places, not 16. |
| **reserve a quarter of the spare places** | 62 neighbours on a relay and 252 on a store, at most. Mean hops went from 2.88 to 2.90. |

The count still read 92 and 292, because visitors and strangers had places of their own, 96 in all.

**One limit for all links.** Guests now share what the neighbours leave, and two places on a relay and four on a store
are theirs alone. That works only if visits are short or needless:

- A full node answers a hello with introductions and closes. A seeker that is not welcome hangs up at once, where it
  stayed 3 s.
- Two former neighbours whose hellos show the same checkpoint have nothing to settle. If they differ, the visit takes any
  guest's place. Otherwise 27 former neighbours would queue for two places after a partition, and miss the 10 s.
- Of two cells, only one calls for the first 1.8 s. All its nodes ask the same store of the other, which names its own
  cell's nodes in turn. `fourth-hop.md` has what that still left unmatched.

The simulator counts each node's links after every hello, so the figure is the most at any moment: 64 and 256.

**Seeking never ended.** Some cells have more callers than places. A minute after a start each node still dialed 0.4 times a
second, and a full keeper was asked again every 30 s. Both now back off, to ten and five minutes.

**Memory.** We suspected subscriptions. A heap profile at 2,500 nodes (672 MB) put them third:

| what | MB | change |
|---|---|---|
| ledger accounts | 171 | The checkpoint is boxed, and an account that only records a visit is forgotten. |
| the table of links | 114 | Links are boxed, so the table's spare half is pointers. |
| channels, followers and their sinks | about 150 | None. |
| tables sized by the first seconds: greetings, dials, introductions | 42 | They shrink. |

That was not enough: `harborline.toml` reached 25 GiB as its minute went on. A second profile, of the end of the run,
found recent messages first (30%), then the logs, accounts and links. Full runs, each with the steps above it:

| after | GiB |
|---|---|
| a channel's entry for a message is 48 bytes, not 120; but receipts wait longer | 24.1 |
| a visit in search of a neighbour leaves no account, where only other visits had left none. Small tables grow by a quarter. An account fits 640 bytes, a size class of the allocator | 20.6 |
| fewer probes, a link of 448 bytes, and fewer ledger reports at once at the end; but a read cache | 19.6 |

**What did not help.** A quarter of the resident memory is the allocator's: rounding, and pages that are partly free. At 3,000 to
4,000 nodes, other growth factors changed the peak by 2%, a staggered start by 3%, and one thread in place of ten by 6%, which
looks like a fixed cost. Keying shared secrets by half of an id would save 1%, and was written and taken back: a keeper looks up
whatever origin a record names, so anyone could have planted a wrong key under another's half.

**Time.** The 47 minutes were mostly a busy machine. The key exchange was a sixth of the CPU time, since nearly every request meets
a keeper for the first time; aws-lc does it in 22 µs. The rest is spread thin, over cache misses.
