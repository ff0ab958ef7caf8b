# A quiet stream was minutes late when its source and its entry failed together

**Problem.** On [fifty real machines](fifty-real-machines.md) with faults, two deliveries in a million had not come 30 s after the load. The promise is a minute at worst.

**How we knew.** `streams/paths.rs` has 100 stores, and 60 readers with 120 quiet topics each. It traces each stream's entry, source, and so on up to the root.
A quarter of the nodes then die, restart or are cut off, and one topic of each reader gets a message. Of 183 messages, two took 206 s.
With all word of deaths dropped, as a strained store drops it, four took 79 to 206 s. **All came in the end,** and all six had lost both their entry and their root.
The real run kept no trace, so it is only likely that its two were of this kind.

**Cause.** A quiet shortcut gets a beat only after 200 to 260 s, since an entry watches its store and passes tips on. Nothing made up for what that entry had missed.
The next entry does ask the keepers for their last tips. But a keeper takes those from its feed, which it has dropped with its dead root.

| option | |
|---|---|
| a beat on every shortcut each minute | [Measured before](what-a-delivery-costs.md#quiet-subscriptions): it costs packets in calm. |
| any death makes every link beat | [Measured before](a-source-fills-the-gap.md): 30,000 beats in the faults. It misses an entry that was cut off unnoticed. |
| keepers recall tips without a feed | Reasoned: on a busy network those come up to 56 s after the 42 s that finding the entry dead may take. |
| **whoever replaces a link that brought tips says so, and the subscriber probes its path** | It follows evidence, and costs nothing in calm. |

An entry says so with an empty tip. The probe is a `Poll`, which each node passes on to its own source, so a dead node at any level is found. Earlier releases ignore both.
A tipped message that is late now brings the same probe, in place of a beat on the first link alone.

An entry that also feeds streams could wait 60 s for its beat, which left no time for the rest. It now waits 40 s, like any other. To pay for that, a neighbour's tips and beats count as our own beat would.

## Figures

| | before | after |
|---|---|---|
| the slowest of 366 and of 730 messages, in the test above | 206 s | 17 s |
| packets a publish on simulated machines: 400 nodes, with the quiet topics of `harborline-aged.toml` | 108.7 | 108.7 |
| with `harborline-outages.toml` instead | 169.9 | 173.1 |
| its delivery p99 | 3.1 s | 2.8 s |

The machines had one run each. Real processes in calm took 114 packets, as before. The three changes were not measured apart.
Each run of the test met all 16 pairs of fates for an entry and a root, at least 51 of the 64 for a path of three nodes, and about 70 of the 256 for four.

**Wrong guess: that one reader, and one path at a time, would show it.** With word of deaths left on, that test's worst delay was 16 s.

**What is left, by reading the code.** A node with 40 feeding links or more finds a dead source by its own beat after 60 s. Moving takes a few more. That matters only if a probe has passed it within 2 s before, or the node below it is of an earlier release.

## The delivery p99 of 20 s

We found no single cause. On [machines with pauses](hosts-that-pause.md) the faults give a p99 of 3.8 s, and 9.3 s if each packet costs half as much again. So it goes by spare CPU, and not by a timer.
In that second run, 47% of the deliveries that took over 9 s went to the three slowest of 16 sound machines, and 68% were of the two busiest topics. Neither of those had a failed root.
