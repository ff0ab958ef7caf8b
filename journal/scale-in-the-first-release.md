# Scale in the first release

These are the figures of release 0.1.0, with three hops, QUIC and three merged feeds. [Scale](../docs/scale.md) has today's.

The target is 40,000 nodes, 6,000 of them stores. That size has run only in the simulator.
The largest real network had 4,000 nodes on 100 one-core machines. It carried its share of the realistic load, but missed the p99,
so 1,000 machines were not tried. With two cores a machine, 2,000 nodes met every gate. Links have 40 ms round trips and 2% loss unless a row says otherwise.

| label | how | the directory |
|---|---|---|
| simulated | `ledgerpost sim`. No CPU time, bandwidth or queues, so latencies are a lower bound. | given to every node in advance, except where they join through one address |
| one machine | `ledgerpost bench`, on 32 cores that other work also used | given to stores; relays pull it |
| real machines | `ledgerpost fleet`: virtual machines of one core, unless a row says two, and 40 node processes each, with 1,500-byte packets. The network adds the delay and loss. Its tunnel runs on the same core, and the cores' speeds differ up to twofold. | given to stores; relays pull it |

`--nodes N` scales a workload to any size. Each figure is from one run.

## Against the targets

Misses are in bold.

| what | target | figure | label |
|---|---|---|---|
| publish p99: realistic, stress | 300, 400 ms | 177, 177 ms | simulated |
| the simulator on `harborline.toml` | 20 GiB, 30 minutes | 19.7 GiB and 5 minutes on 12 threads; 40 minutes of CPU. Four earlier runs took 19.6 to 19.95 GiB. | simulated |
| adversaries' share of work | 5% | under 0.01% | simulated |
| mean hops, detours included | 3 | 2.93; **3.26** under churn | simulated |
| most links of any kind at any moment: a relay, a store | 64, 256 | 64, 256 in every run | simulated |
| an idle relay, with 58 links and 6,000 stores | 30 MiB, 0.3% of a core | 27.7 MiB at its peak, 0.09%: see [below](#one-machine). With 600 stores on real machines, 22 MiB and 0.06%. | one machine |
| a node's idle traffic, 400 to 40,000 nodes | 3x | 1.1x in frames, from 67 to 72 B/s. Keep-alives are not simulated; they follow the mean of the neighbours, which grows 1.3x. | simulated |
| CPU for a publish, 400 to 40,000 nodes | 2x | 1.3x, from 1.7 to 2.2 ms with its reads and deliveries, of which there are 46 and 28. QUIC is left out. | simulated |
| a new relay pulls 6,000 stores and publishes | 5 s | 1.0 s, and 3.1 s at 120 ms round trips; 1.4 s | simulated; one machine |
| all nodes start at once | 2 minutes | 40,000 through one address in 86 s: see [below](#starting) | simulated |
| the fullest store against the mean, without the busiest 1% of topics | 2x | 1.76x, and 1.67x under stress. Runs of 10 s or less leave a store 30 messages or fewer, and chance then adds more: 2.2x in 10 s. **2.7x** under churn. | simulated |
| a crowd of 5,000: delivery p99 | 1 s | 229 ms. No node sent a message more than 61 times. | simulated |

The hottest topic's ceiling is in Overload.

## Simulated

Each run has 40,000 nodes, and none had a violation or throttled an honest node. Only the first has adversaries, and is of commit 2948964.
The stress and crowd runs are of about 49608c2, the others of 3599470, and the idle, joining and `main.toml` runs of 846f1f5. A *deferral* is a request that a neighbour held back as overloaded, and that was tried again.

| `workloads/` | traffic | acknowledged | publish p50, p99 | delivery p99 | history p99 | hops | deferrals |
|---|---|---|---|---|---|---|---|
| `harborline.toml` | 60 s | 598,845, all | 131, 177 ms | 269 ms | 375 ms | 2.93 | 45 |
| `harborline-calm.toml` | 10 s | 99,973, all | 131, 176 ms | 225 ms | 336 ms | 2.92 | 10 |
| `harborline-stress.toml` | 15 s | 2,998,902, all | 131, 177 ms | 193 ms | | 2.92 | 217 |
| `harborline-far.toml`: 120 ms round trips | 5 s | 50,210, all | 371, 496 ms | 692 ms | 1,014 ms | 2.92 | 3 |
| `harborline-crowd.toml` | 10 s | 217, all | 131, 173 ms | 229 ms | 374 ms | 2.97 | 0 |
| `harborline-churn.toml`: 10% down, 3 stores join and 3 leave (at 36e359c) | 20 s | **98.4%** | 133 ms, **refused** | **5.0 s** | **refused** | **3.26** | 164 |

A group refuses while three of its five keepers are down or have yet to catch up, and nearly all refusals under churn are of
that kind. So 99.9% needs fewer than 4.7% of the stores down; [larger groups do not help](churn.md). The plot's
sizes are all `harborline-calm.toml`, and idle traffic is the last third of `harborline-idle.toml`.

**Against real processes.** `main.toml`, with 192 nodes and the same 180,177 publishes:

| figure | simulated | one machine |
|---|---|---|
| publish p50, p99, p99.9 | 90, 135, 189 ms | 93, 146, 211 ms |
| delivery p99, history p99 | 166, 314 ms | 268, 340 ms |
| hops | 2.21 | 2.14 |
| bytes for a publish | 35 kB, frames alone | 44 kB |
| freeloaders' requests served | 3,207 | 2,869 |

Real deliveries are slower because they wait to share packets, which the simulator leaves out.

## Starting

All nodes start at once. They have settled when each is ready and knows every store.

| nodes, stores | what they know | settled after | label |
|---|---|---|---|
| 40,000, 6,000 | the directory | 4 s, with 78 dials a node | simulated |
| 40,000, 6,000 | one store's address: `harborline-join.toml` | 86 s, with 124 dials a node | simulated |
| 1,000, 150 | the same, and only three stores are listed yet | 22 s | simulated |
| 4,000, 600 | relays join through all the stores | 17 to 21 s | real machines |
| 400, 60 | one store's address | 5 s | one machine |
| 400, 60 | the same, and no store is listed yet | 16 s | one machine |

In the second row the one store answered 500 handshakes a second, which sets the pace, and refused the rest of 203,000
calls, 60,000 of them in the first 2 s. It sent 395 MB, where 40,000 directories are 84 GB: it refers newcomers on.
Thousands of stores that all list themselves at once were not tried, and would balance the ring badly.

## Real machines

Each workload is scaled to the network, so 4,000 nodes get a tenth of its rates and adversaries. The adversaries run on the same cores, and got under 1% of the work.
Stress runs last 15 s or less, and the others 60 s. *Busy* is the median machine, then the busiest. None of these runs had a violation or throttled an honest node.
Those of 4,000 nodes are of commit b1acda3. The others are of f850f45, whose quiet links did not sign within a run.

| nodes, cores a machine | `workloads/` | publishes/s | acknowledged | publish p50, p99 | delivery p99 | history p99 | busy |
|---|---|---|---|---|---|---|---|
| 400, 1 | `harborline-calm.toml` | 100 | 100% | 67, 173 ms | 241 ms | 298 ms | 40%, 65% |
| | the same at 120 ms round trips | 100 | 100% | 247, 289 ms | 438 ms | 745 ms | 41%, 54% |
| | `harborline.toml` | 100 | 100% | 90, 274 ms: **1.6x** that without adversaries | 301 ms | 486 ms | 57%, 83% |
| 4,000, 1 | `harborline-calm.toml` | 1,000 | 99.99% | 137, **316 ms** | 426 ms | 494 ms | 54%, 84% |
| | `harborline.toml` | 1,000 | 99.97% | 142, **447 ms**: **1.4x** | 539 ms | 739 ms | 64%, 92% |
| | a quarter of `harborline-stress.toml` | 5,000 | 100% | 135, 186 ms | 313 ms | | 46%, 75% |
| | half of it | 10,000 | 100% | 145, 367 ms | 377 ms | | 72%, 97% |
| | the same, while links sign for an earlier run | 10,000 | **89%** | 235 ms, **refused** | **2.4 s** | | 82%, 100% |
| | all of it, likewise | 20,000 | **55%** | 2.3 s, **refused** | **5.3 s** | | 90%, 100% |
| 2,000, 2 | `harborline-calm.toml` | 500 | 100% | 130, 141 ms | 341 ms | 403 ms | 29%, 45% |
| | `harborline.toml` | 500 | 100% | 131, 149 ms | 347 ms | 484 ms | 37%, 62% |
| | `harborline-stress.toml` | 10,000 | 100% | 135, 221 ms | 345 ms | | 54%, 83% |

Other runs with adversaries gave a p99 of 165 ms at 400 nodes, 144 ms at 2,000, and [344 to 388 ms](lazy-acknowledgements.md) at 4,000 on slightly earlier code.
From 400 to 4,000 nodes, a publish's CPU grew 1.1x, and a node's idle traffic 1.4x, to 760 B/s (at 80330ec).

**The slowest machines set the p99.** A publish touches six machines, and one or two in a hundred saturate. Links are too quiet to batch much,
and a realistic publish makes 34 deliveries. The nodes account for 40% of a busy core; the tunnel, the kernel and the host take the rest.
Checkpoints, which quiet links begin 30 s into a load, add about 8% of a core.

**Past saturation, origins refuse the excess.** The machines went on acknowledging 8,900 to 13,700 publishes a second, and every delivery came.

**Faults.** During 80 s of `harborline-calm.toml`, a tenth of the machines lost power for 15 s, and later another tenth
was cut off for 10 s. The figures are for the users of the rest.

| | 4,000 nodes, one core a machine; two runs | 2,000 nodes, two cores |
|---|---|---|
| acknowledged | **90%, 88%**; nearly all refusals were for overload | **99.5%**; nearly all for too few keepers |
| pages answered | **89%, 86%** | **99.4%** |
| deliveries, none missing or repeated | 1.8 million each; p99 **10 s, 13 s** | 1.1 million; p99 **5.0 s** |
| restarted machines ready after | 9 to 11 s, in the first | 5 to 6 s |
| throttles | 0 | 0 |
| link ends behind the other's checkpoint, 10 s after the heal | **4** of 204,232 (read 2 s early), and **3** of 128,632 | 0 of 91,697 |

Those ends were across the cut, where machines stayed saturated for 15 s or more as they linked again. The three met again after 10.4 to 18 s.
Both ends of such a link now dial it before any other, which has not been tried at this size.

So leave a real network more CPU than its steady load needs.

## One machine

`ledgerpost bench workloads/harborline.toml --nodes 1000` (commit 27c411c) had its 1,018 processes ready in 12 s. All 15,056 publishes
were acknowledged, with a p50 of 92 ms and a p99 of 140 ms; the p99 was 326 ms for deliveries and 417 ms for history. There was no violation, no
throttle and one deferral. Adversaries got 1.2% of the work. The honest nodes took 8.8 cores, and none more than 49 MB.

**An idle relay.** `cargo run --release --example idle_relay -- target/release/ledgerpost NEW_DIR` lists 6,000 stores and
runs one relay's 58 neighbours. The relay is a process of its own, which pulls and checks the whole directory. Its CPU time
is that of two minutes at rest, and half of its memory is the program's own file. The other stores do not run, so the directory never changes.

## Storage

One store with 15 GB over 100,000 topics is measured in [the journal](log-figures.md). The network's 90 TB is
an extrapolation from that one store, times 6,000.
