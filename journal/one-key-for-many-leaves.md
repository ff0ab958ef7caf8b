# One key follows many leaves

**The problem.** 60 leaves from a private room of 990 got most sends refused for 100 s.

**Cause.** A leave seals a last presence, so it first made a key for the epoch that the leave before had begun: 990 key exchanges, which every other node repeated to check them. Each node with a sender did so too, and again as soon as the next leave came.
A node's leaves also took turns, and each had the whole log judged again.

**Fix.**

- A leaver seals under the last key, whoever has gone since. That tells those who have gone her name, which they knew, and that she leaves, which the plain resignation says anyway.
- Plain members' leaves share a turn, as joins do. Owners' do not, since each must see that another owner stays.
- Among over 64 members, a lot by the epoch chooses one node, which makes the key 400 ms after the last leave. Senders elsewhere wait up to 3 s, and then make it themselves. So a dead node, or one of 0.4.0, costs only time.
- A plain member's resignation, a list and an unban are judged alone. A debug build compares each such verdict with the whole judgement, which has not changed.

**Measured** once, on 20 nodes that shared four cores, with 40 ms round trips and three sends a second: 200 leaves at once from a room of 990 were all answered in 1.7 s, for 12 s of CPU. None of 35 sends was refused, and the slowest took 3.0 s.

**Wrong guess.** The first form passed its test and failed that run as before, with 39 s of CPU in the first 10 s. A resignation travels with its author's grants, which are sealed, so leavers still made keys. In the test all had left in one epoch, which had a key.

**What lost.** Sending under the old key for a few seconds after a leave would need no wait at all. But a node knows only that the leave came after its last whole read, which may be 5 s old already, and the leaver would read on.

**What was left.** Leaves that never paused [starved sends](a-key-serves-the-sends-that-waited.md), and a ban had [the whole log judged](a-ban-is-judged-alone.md).
