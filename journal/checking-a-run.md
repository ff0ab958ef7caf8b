# Checking every answer without slowing the load

**Problem.** A benchmark that does not check its answers rewards a node for dropping work. One that
does must remember what it sent, and at 600,000 publishes a second the checker would be the thing
measured. Real and simulated runs must also be judged alike, or their figures cannot be compared.

**Options.** Only the last of each group was built; the others were reasoned about.

| question | option | verdict |
|---|---|---|
| What was sent? | Keep each payload. | 9 million of 256 B is 2.3 GB for a 15 s run. |
| | Keep a hash of each. | Every page is hashed again: 100,000 messages a second in `main.toml`. |
| | The payload starts with its number, which picks its bytes out of one fixed text. | About 70 B a publish, and a check is one comparison. |
| How to use more threads? | One checker behind a lock or a queue. | It sees every answer, so it stays the limit. |
| | Split by node. | A message's acknowledgement, deliveries and pages land on different threads. |
| | Split by topic, into lanes. | Every promise about messages concerns one topic, so lanes share nothing. A share of a Poisson stream is Poisson. |
| Retry a refusal? | As the SDK would. | It hides refusals in the latency, and adds load when the network is weakest. |
| | Never. | The core already tries for 8 s. |

**Measured.** Offering 600,000 publishes a second for 3 s cost the generator 3.2 CPU-seconds, or
1.8 µs each, on three lanes. The nodes refused four in five of them, so that is not yet the cost of
a run in which all are acknowledged. The machine was busy, and the lag's p99 was 26 ms.

**Agreement is not equality.** Promise 3 seems to ask that both ends of a link show one checkpoint.
Under load a link can sign again between the two questions, so equality would be luck. The checker
notes the newest checkpoint that either side held at the heal, and requires both to show it, or a
newer one, within 10 s. Totals only grow, so "newer" needs no clock. The check says little when no
checkpoint was under way at the cut; `--set ledger.checkpoint_interval=1s` makes that rare.

**A wrong guess: every repeat is a violation.** The first run of `quick.toml` gave 7 messages twice,
all to the node that had restarted. A cursor marks how far some keepers were read. If those keepers
cannot be asked, the others cannot tell what the reader has, and must repeat or risk a gap. The SDK
drops such repeats by id. The checker now counts what a resumed stream repeats, and still fails a
stream that repeats itself. That rule found a real fault: a stream that had lost its source gave
again messages more than 20 s old, which it had forgotten giving.

**Sybils.** 10,000 processes do not fit, and identities that skip the handshake would not test what
strangers cost. A few host processes each start a whole stranger node for every connection to their
API port, and stop it when the connection ends. The driver treats a sybil like any other node, and
needs no control protocol.
