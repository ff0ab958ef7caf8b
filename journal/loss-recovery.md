# Send the packet twice

**Problem.** A publish over three hops crosses six one-way legs. At 2% loss more than one publish in
ten loses a packet, so the p99 is the cost of a recovery. Most links are nearly idle: no later packet
reveals the gap, and the sender waits out a probe timeout of about 60 ms.

**Built.** All four are in commit 76c188c, chosen there by `TRIAL_RECOVERY` and `TRIAL_GAP_MS`.

1. *Streams:* a stream for each batch, and QUIC's own recovery.
2. *Datagram:* a batch that fits is also sent as a QUIC datagram, and the receiver keeps a set of
   the batch numbers that it has seen.
3. *Packets:* the UDP packets that carry the batch are sent twice. QUIC already drops a packet
   number that it has seen, so the receiver needs no code at all.
4. *Packets with a gap* of 5 or 12 ms before the second copy, to outlast a burst.

The `chain` example: three hops of 64 links, 1,000 requests/s, payloads with a median of 250 B and a
p99 of 3,000 B, 40 ms and 5 ms of jitter, 2% loss. Without loss the p99 is about 140 ms.

Each cell is the p99 in ms of two runs. The first was on a nearly quiet machine, before the changes
listed under wrong guesses. The second came after the first three of them, on a machine so busy that
the p99 without loss was 200 ms. On a still busier machine the differences drowned.

| recovery | scattered loss | outages of 10 ms | outages of 50 ms | bytes a request and hop |
|---|---|---|---|---|
| streams | 252, 305 | 254, 317 | 271, 323 | 772 |
| datagram | 184, 272 | 252, 320 | 317, 338 | 1,331 |
| packets | **139, 195** | 248, 297 | 266, 303 | 1,393 |
| packets, 5 ms gap | 147, 271 | 240, 325 | 291, 311 | 1,400 |
| packets, 12 ms gap | 158, 220 | 235, 234 | 275, 311 | 1,391 |

**Why the datagram loses.** One payload in twelve does not fit a datagram. Those are also the ones
with the most packets to lose, and they alone fill the top percent. Fragmenting datagrams would mend
that, at the price of a second reassembly path.

**Choice.** Packets, back to back. Both copies leave in one system call. A gap costs a timer and a
wake-up at both ends for every batch, adds itself to every repaired loss, and pays only when bursts are
shorter than it is. Against longer outages only another path can help, which is the core's hedging.

**What it costs.** About 80% more bytes for urgent traffic on lossy links. The window does not count
the second copy, so copies are sent only while twice what is in flight fits in it.

**On `main.toml`,** 15 s on one machine, with the core's hedging on in every run:

| loss of 2% | second copies | publish p99 | p99.9 | hedges | bytes a publish |
|---|---|---|---|---|---|
| scattered | yes | **144 ms** | 213 | 1,545 | 77,800 |
| scattered | no | 256 | 332 | 2,837 | 74,200 |
| outages of 20 ms | yes | 260 | 338 | 2,848 | 79,700 |
| outages of 20 ms | no | 257 | 336 | 2,857 | 75,500 |

So copies buy 110 ms for 5% of the bytes, and the CPU did not differ measurably. Hedging alone meets 300 ms under either loss.

**Wrong guesses.**
- Repeating hides the loss that switched it on: 2% becomes 0.04%. So only unrepeated packets, mostly
  bare acknowledgements, count as evidence that a link is clean. A new link is presumed lossy, since
  a quiet one would otherwise learn by delaying a publish.
- The first impairment drew jitter for each packet. A repeat then arrived at the better of two draws,
  which took 3 ms off the median and flattered it. Packets sent together now travel together.
- With QUIC's usual 9/8 time threshold, reordering looked like loss: Cubic fell to 0.2 MB/s on a
  jittery line that lost nothing. The likely cause is the late packet's delayed acknowledgement, so
  the threshold is now 11/8, which makes a real retransmission on a busy link about 13 ms later.
- A cap of 64 KiB in flight on repeats left a link at 5,000 requests/s with a p99 of 108 ms. Half the
  actual window gave 53 ms.

**Still open.** A host that starves its nodes of CPU looks like a full path, and repeats stop. With
twice as many runnable threads as cores they were mostly off. Parity over several packets would be
cheaper than copies on busy links; it was only reasoned about.
