# Stores that say little

**Problem.** On the target's machines a packet costs about 350 µs, a lone frame is two packets, and six stores share a core. A store that took any write beat to its eight
fellows every second, and its homes compared logs every 3 s. That alone was about 6% of each core. Links were also losing their keep-alives, so silence no longer shows a death.

Notes that a store sends in a second, in the simulator with 600 stores, 40 ms and 2% loss (`STORES=600`, `scenarios/chatter.rs`):

| | beats | notes of repair |
|---|---|---|
| before, at rest | 2.30 | 0.04 |
| before, at 1,000 publishes/s | 8.01 | 6.04 |
| **now, at rest** | 0.34 | 0.04 |
| **now, at 1,000 publishes/s** | 0.30 | 0.04 |

| what the beats were for | options | chosen |
|---|---|---|
| finding the dead | Rarer beats to all slow repair by as much. SWIM's random probes bound only the mean. | One watcher for each store: the next keeper of its own span, which both can work out. Whoever loses a link tells all its fellows, and that tries its other links too. |
| saying "I took writes" | Send a digest in each beat: still a beat a second. | Nothing. An acknowledged message is on all three homes or on a spare, so only spares need speak. |
| | The spare raises a flag and the homes compare: about 20 frames. | The spare names the messages: 3 to 5 frames. |
| the clock's horizon | | Five minutes in place of one, asked for when it runs low. |

Silence is dated back to when the store may have died, so a dead store is repaired around and excused 8.7 to 11.5 s after its death at rest (13.6 s if its watcher died too).
With 50,000 messages it took 12.55 s, where real processes had taken 12.6 to 12.9 s.

**What it costs.** A publish that failed on one or two homes is evened out at the next comparison, up to 10 minutes later, where it was 12 s. A lost link, the usual cause, brings that forward to 10 s.
Fellows know less of how far a disk had come, so an old disk is more often "unproven" than "known to be old"; no rule of safety used that.
A cold start moves the arrival clock on by five minutes.

**Wrong guess: that nothing else used the beats.** A catch-up asked a refused question again "at the next beat". Stores that are catching up therefore still ask for beats.

## Figures of 0.1.0

| case | figure |
|---|---|
| `failures.toml` on real processes, a disk emptied: 23,000 messages back on three stores after | 6.9 and 7.0 s |
| the same, a store destroyed: 27,800 messages | 12.6 and 12.9 s |
| restart with 2.2 million messages over 29 days, in the crate's harness | ready in 3.6 s; 4.8 MB exchanged |
| refill of 414 MB | 25 s, which is the rate cap |
| bytes a second and store in that harness: idle; 12 stores at 2,000 publishes/s, 2% astray | 400 (now 91); 3,500 (now 1,250) |
