# A busy origin beside a heal

**Problem.** After a cut among 40,000 real nodes, nine in ten of the others' failed publishes were `overloaded`, and three machines with busy origins had 69% of those.
That code is also what users hear from their own node's [gate](admission-at-the-origin.md). The run kept no finer cause.

**It did not reproduce on simulated machines.** `busy_origin_per_s = 550` gives one node of 400 that load. With a cut or a burst, and neighbours up to 94% busy, its p99 rose to 716 ms and it refused no publish.
Packets get cheaper as those machines fill, so no queue stands. What failed were pages of groups with two keepers behind the cut.

So we held the origin's frames back instead, as neighbours that fall behind do. It made 550 publishes a second in batches of up to 30, and the delay lasted 8 s. Refused, of the 4,400 in that time:

| | 1.5 s late, after 25 s of calm | 600 ms, after 14 s | 300 ms, after 10 s |
|---|---|---|---|
| before | 37 | 57 | 3,287 |
| an errand draws on the floor once | 37 | 51 | 3,301 |
| half a second of the usual load is no burst | 37 | 57 | 3,287 |
| both | 0 | 51 | 3,301 |
| **both, and a load that has passed its trial is usual at once** | 0 | 0 | 0 |

A gate's [floor](slow-is-not-overloaded.md) is meant to pass a load that has not risen. It failed a busy origin in three ways:

- After the 8 s of its trial, a load became usual by an eighth in each half second. So for some 20 s the floor was too low, and refusing a third then took the rest of it. Now the lowest half second of the trial counts at once. For a light origin that is zero.
- A line that waited for the limit drew on the floor at every look, and so had emptied it when the strain began.
- An origin that was eight errands ahead of its rate lost four for each late one. That is 15 ms of this load.

The third was not tried alone. That these caused the real refusals is a guess: its load had run for well under a minute, and its own machines were full too.

**The cost.** When capacity truly falls, a steady busy origin now holds its load until links are 1 s slow, keepers refuse, or answers take 2 s. The tests of saturation and bursts, whose loads rise, pass as before.
