# Cursors repeated messages that were minutes old

**Problem.** An outside check saw forward cursors repeat messages over two minutes old, beside wrong clocks. Its record was not at hand, so this is what the simulator gives.
The guarantees allow repeats only while keepers fail or after a retry, and clients remember only [a busy topic's last minute](repeats-past-the-clients-memory.md).

**Method.** Six stores at 40 ms and 2% loss, and nine with chapters. Three writers share five publishes a second for 300 s, and a reader asks for a page with each, which is the worst race.
Ten scripts of faults ran with five settings of clocks, three seeds each. Each repeat was aged twice: by its stamp, and by the true time since its sending.

There were two causes. Only the first has to do with clocks, and only the second repeats what is really old.

## A late message was counted twice at one keeper

A page can find a message while just one keeper has it. The next page finds it at the others, and one keeper's word that it was read is not enough. So the cursor keeps a digest of such messages.

The keeper that sends a late message's record also lists its key, to give its arrival. The merge took those for two keepers, and left the message out of the digest.
Every message from a slow clock is late, and so is every other after one from a fast clock. The repeat came within a second, but a slow writer's stamp made it four minutes old.

**Fix.** Each keeper's answer counts a key once. The digest still holds only messages that the page gave, so it can hide none.

| repeats in 4,500 messages, with no fault | before | after |
|---|---|---|
| right clocks, or two stores' clocks minutes off | 0 | 0 |
| one writer 4 minutes slow | 93 | 0 |
| one writer 3 minutes fast | 205 | 0 |
| all of those together | 199 | 0 |
| the same, with chapters | 20 | 0 |

## A home that returned made its whole outage new

A home notes until when it has held everything, and takes what it lacks from before then as new. After a crash it took that time from the clock in its resume note, which runs on while the process is down.
So all that it had missed arrived as new. It now goes by its last stop or arrival.

| a home is down for 160 s, and another dies after its return; right clocks | repeats | the oldest |
|---|---|---|
| before, and with the first fix alone | 2,049 | 161 s |
| with both | 72 | 30 s |

The first test for this passed without the fix, on links with no loss. By the code, a reader that never changes keepers has two of them say that it has had each message. Loss makes it change them.

## Wrong guesses

- That the stores' wall clocks mattered. Marks go by the arrival clock.
- That a spare's copies stay unsettled until the absent home has heard of them. Only homes in reach are waited for.

## What is left

Repeats beside a failing keeper or a change of group, which the guarantees allow. In all 300 runs the oldest came 43 s after its sending, after two disks were emptied at once. Why that exceeds the 13 s of a look-back was not traced.
By a slow writer's stamp it was 283 s old, so a checker should age repeats by their acknowledgements.

**Tests.** `a_cursor_repeats_nothing_beside_a_writer_whose_clock_is_minutes_off`, `a_cursor_repeats_no_old_message_when_a_keeper_returns_after_minutes`.
