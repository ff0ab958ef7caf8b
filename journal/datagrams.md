# Datagrams in which the answer is the acknowledgement

**Problem.** On one-core machines with 40 nodes each, a packet costs 350 to 420 µs in all, and the profile is flat. A machine sent
2,300 a second under load and 600 at rest. Under QUIC a lone request and its answer took four packets, or six with copies, and an idle
link took 31 KiB and a keep-alive every 5 s. [Two hops](two-hops.md) would multiply the links by three.

**Options.**

| option | outcome |
|---|---|
| QUIC with a stopped clock, for lazy acknowledgements | Release 0.1.0. It saved a third of the sends, but noticed a loss only after 4 s, and depended on quinn's insides. |
| QUIC without keep-alives | Built, in c7ccc11. See below. |
| Datagrams under Noise | Built, in 73362e8, and kept. |
| QUIC for bulk beside datagrams | On paper: two handshakes and two windows on one line. The datagrams moved 2.17 MB/s of a 2.5 MB/s line, as QUIC had. |
| No acknowledgement for a lone delivery | On paper: 2% would then wait for the next frame, and the gate allows 1%. |

The two commits have the same core, with two hops and one feed. On 100 machines, one run each:

| | QUIC, no keep-alives | datagrams |
|---|---|---|
| `harborline.toml`, 30 s: median core, packets a second | 76%, 1,918 | 69%, 1,618 |
| most memory: a store, a relay | 73, 29 MB | 32, 24 MB |
| `harborline-stress.toml`: acknowledged | 37% | 6% |

That comparison is poor. That core took up to 150 s to start, so only 17 and 48 of the machines drove their users, and both networks were
overloaded. It shows memory and the direction. The stress row is a real loss, which [lateness](#what-went-wrong) had to mend. **The new transport
alone did not meet the target:** 193 packets a publish, and a p99 that fell on refusals. It made [shortcuts](one-feed.md) cheap, and those did.

Later the same two commits ran without overload, on one quiet 32-core machine, once each for 20 s. Every publish was acknowledged.

| QUIC / datagrams | `main.toml` | `harborline-calm.toml`, 400 nodes on 10 cores |
|---|---|---|
| publish p99, ms | 118 / 100 | 95 / 95 |
| delivery p99, ms | 236 / 269 | 265 / 375 |
| node CPU for a publish, ms | 7.9 / 6.0 | 27.9 / 25.1 |
| packets for a publish | 67 / 54 | 158 / 130 |
| bytes for a publish, kB | 34 / 32 | 72 / 54 |
| the largest node, MB | 50 / 40 | 43 / 27 |

So datagrams save a fifth of the packets and a tenth to a quarter of the CPU, and the slowest deliveries come later.

| `harborline.toml` on 100 machines | packets a publish | median core | publish p50, p99 |
|---|---|---|---|
| 0.1.0 | 230 | 79% | 158, 682 ms |
| two hops, one feed, datagrams (73362e8) | 193 | 76% | 168 ms, refused |
| rare beats and checkpoints, the relay turns to a spare (cffbeac) | 162 | 64% | 109, 764 ms |
| shortcuts, batched deliveries, fewer probes (bdacf62) | 113 | 46% | 94, 169 ms |

The last row ran on another set of machines than the two before it, whose busiest origin sat on a slow one.

**The design.** An answer leaves with the first acknowledgement of its request. If that packet is lost the asker sends again, and every
later acknowledgement says how many segments exist, so the asker can always see what it lacks. The answer therefore needs no timer and no
acknowledgement: two packets, with recovery in one round trip and 33 ms. It is limited to 4 KiB, since the sender keeps it until the link is next used.

- A packet's nonce is its time of sending. Echoing it gives a round trip without ambiguity after a resend, and orders packets for finding losses.
- The first call is padded to 1,452 B and later ones to 1,232, which finds the packet size at no cost in packets.
- The call keeps QUIC's long header, so 0.1.0 answers it with a version list, and each side can name the other's version.
- Noise comes from `snow`. Its split keys seal packets in place with aws-lc.
- Given up: ECN, and moving a link to a new address.

**Second copies, against a quick resend.** The `chain` example, 40 ms and 2% loss, on a busy machine:

| | p99 | packets a request and hop |
|---|---|---|
| two hops with copies | 92 ms | 4.2 |
| one hop with copies | 47 ms | 4.3 |
| one hop on a 2 Mbit/s line, where they stop | 260 ms, with its queue | 2.6 |

A resend costs a direct request 73 ms, and a relayed one 137, since its acknowledgement waits for the answer. One publish in seven loses a
packet, so without copies the p99 would be near 190 ms before any load. Copies are 10 of a realistic publish's 113 packets. They are kept
for publishes only.

## What went wrong

- *Resends were not paced.* On a 20 Mbit/s line with 10 ms of queue, each burst of resends was lost again: 0.3 MB/s, and requests beside it took
  277 ms. With a pace from the first cut on: 2.17 MB/s and 53 ms.
- *Copies kept the queue that was to stop them.* Each late packet cut their share by a tenth and each timely one added 2%, which settles where a
  sixth of packets are late. 1.1 Mbit/s on a 2 Mbit/s line had a p50 of 72 ms. Halving at a standing queue gives 53 ms. The p99 is 260 ms with 2% loss
  and 137 without, against 47 on a free line, so **the target of twice a free line is missed**.
- *Dropping 0.1.0's shortage signal.* It looked like a part of lazy acknowledgements. But at the stress load the queue is in the machine's network
  stack, where only round trips show it. Timeouts then looked like dead peers, and 200,000 publishes made 636,000 hedges and retries, of which 8% were
  acknowledged. One figure for the whole node, the mean excess of its round trips, now stops copies, alarms and hedges. That was tried only in the
  simulator, where goodput behind a hidden queue at 20 times the capacity went from 1% of the best to 96%.
- *Batching was expected to halve deliveries.* The ten hottest topics make 55% of them. But a send was about 1,000 B, so a packet held 1.4.
  Removing a hop was worth more than any wait.

## The finer rules of a link

A node that lacks many links makes them only as fast as its CPU has time to spare.

Every timeout grows with it, here and [in the core](../docs/internals/overload.md#hedging), so a busy machine is not taken for a dead one. A resend waits for backlogs of up to 15 s.

Each pause between tries is half as long again as the last. While several links are silent, and the line loses under 8%, it is four times as long, up to a second.

A node judges its own line by the median of its members' round trips. Each family of operators has one voice in that, so no one peer can make a node seem late.

A link's window starts at 128 KiB and ignores scattered loss. It is cut to between 40% and 70% when a round trip loses more than one byte in twelve, or shows a standing delay.

Copies stop when the window, the line or either CPU is short of room, and for a peer that is throttled. They thin out as the whole machine goes from 70% to 90% busy, by `/proc/stat`, down to four a second.
A node with several cores copies reads too, while those are under 25% busy. Copies do not help against bursts of loss.

A countersignature and a hello go first whatever the class, the window and the pace. They are sent again every second whatever the slowness, so that nothing keeps two ledgers apart or wastes a handshake.

No answer to an unproven address is longer than its call. A node whose packets wait 400 ms answers only callers that it is dialing too, and *pressing* calls: those for a checkpoint that may differ, or for a group that waits.

| counter | counts |
|---|---|
| `packets_sent` | all datagrams |
| `publish_`, `history_`, `refusal_`, `delivery_`, `subscription_`, `checkpoint_`, `replica_`, `overlay_packets_sent` | those with new frames, by the first of these kinds that they hold. Each has a `_frames_sent` too. |
| `ack_`, `copy_`, `resend_`, `ping_`, `handshake_packets_sent` | the rest |
| `wire_bytes_sent`, `wire_bytes_received`, `repeated_bytes_sent` | UDP payloads, and second copies |
| `checkpoint_bytes_sent` | the ledger's frames |
| `busy_wire_bytes_sent`, `busy_checkpoint_bytes_sent` | the same, on links while above 100 frames a second |
