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

## The finer rules of the bench and the fleet

The busiest topic has `subscriber_nodes.max` subscribers and the middle one `median`, with a power law between.
No node has two faults at once, and every fault ends with the traffic.
If an emptied store then waits for a destroyed one, the bench gives that one up, as an operator would. It first checks that each message is on three disks.

`--record FILE` writes a JSON line for each `publish`, `delivery` and `history` read: `kind`, `node`, `honest`, `topic`, `id`, `due_ms`, `done_ms`, `outcome`.

| field | meaning |
|---|---|
| `publishes`, `deliveries`, `history` | Honest users' requests. Those whose own node is down or cut off, or was in the last 10 s, count as `excused`. A percentile that falls on a refusal or on silence is null. |
| `honest_throttles`, `honest_deferrals` | Requests between honest nodes that were refused for debt, or [held](../docs/internals/ledger.md#waiting). `throttled_links` names the worst links, and `link_hours` is links times duration. |
| `unobserved` | What could not be checked, as when a node did not answer in time or a sybil had not started. It has neither passed nor failed. |
| `publishes_failed_with_quorum`, `pages_failed_with_quorum` | From `fleet` and `sim`: failures of which three keepers, or four for a page, had no outage while the request lasted. |
| `adversary_share` | Of the publishes and history messages served in the last third. |
| `receipt_byte_share`, `wire_bytes_per_publish` | Of all UDP bytes that honest nodes sent. |
| `mean_hops` | Links between the origin and the furthest keeper. |
| `node_cpu_s`, `publishes_per_cpu_s`, `busiest_node_cpu_s` | Honest processes' user and system time during the traffic. |
| `max_rss_mb` | The peak of the largest honest process. |
| `generator_cpu_s`, `generator_lag_p99_ms` | The bench's own cost, and how late it sent requests. Lag is part of every latency. |
| `counters` | What each counter of `/v1/status` gained, summed over honest nodes. Only with `--json`. |

- `up` prints `ready after` once its nodes are healthy and know every store. On the same `--dir` it resumes, as after a power cut.
  `--impair true` adds the workload's delay and loss, so use `false` on a network that has its own.
- `drive` makes its machine's requests from `$T`, in seconds since 1970. Leave it a minute to subscribe. With `past_messages`, the first half of that time goes to publishing them, so leave three. One network can serve many runs.
  A node gets as many users as it has times the mean node's traffic, up to 256, or one with `--one-sender`. Its folder's `missed-$T` gives the topic, the time and the stream's notices for each message that did not come.
- `merge` leaves out the users of a machine whose part is missing. A fleet plays no `[[fault]]`, so break machines yourself, and name each as in `--outage 4:5-20`. Its users then count in no figure, but its part is still checked.
- The report says where the time went: for each phase, when half, nine tenths and all of the machines had ended it, and what their cores did. A line for every 2 s gives the refusals by cause. `merge` fails at a violation, and if anything was not observed.
- A part is under 50 kB. If its failures, missed deliveries or checkpoints do not fit, it keeps a sample, and the report says so.
