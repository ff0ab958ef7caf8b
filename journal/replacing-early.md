# Replacing one of two silent keepers early

**Problem.** With a tenth of the stores down, about 1% of requests meet a group that has lost three keepers, or is waiting after that. A store is voted out only after an hour,
since a change of group used to be an outage itself. [It no longer is](copy-first.md).

**What was built,** on the branch `replace-early`. In a group with two silent keepers, the one with the lower id of those that have been silent for 30 s is voted out.
The usual conditions hold, and each group that would follow must have all keepers but one in reach. The store lists itself again when it returns.

## Figures

The simulator's `outages` example: four of 40 stores are down, at 40 ms and 2% loss. Each row has three networks, so a few groups decide it.

| `--shuffled`, and | publishes refused | pages refused | messages copied | votes that carried |
|---|---|---|---|---|
| an outage every 45 s, seeds 0 to 2 | 1.33% → 0 | 1.51% → 0 | 17,854 → 21,028 | 39 in 102 outages |
| the same, seeds 3 to 5 | 0.49% → 0 | 0.49% → 0 | 16,462 → 19,694 | 33 in 102 |
| an outage every 15 s | 1.36% → 0.40% | 1.44% → 0.46% | 14,617 → 17,574 | 43 in 192 |

With power cuts and with reboots in place of crashes, every 45 s, nothing was refused either. Repair copies a fifth more.

These stores hold almost nothing, so their spares stand in at once. One of 15 GB is replaced only once that copy has ended, after about 15 minutes. Short outages would gain nothing there.

## Why it is not the default

- **Its cost in a large network is not measured.** Each vote is some 15 records that go to every node. By arithmetic, 6,000 stores with outages of three minutes would make about 20 records a second, or 26 GB a month for each node.
- **It changed the outcome of tests that keep two keepers down,** and only half of the simulator's had run. One expects a refusal that no longer comes. Two [found a hole](copy-first.md#what-went-wrong) that any vote could reach, which is mended.
  The last is explained below: `a_new_stream_gives_no_old_message_while_two_keepers_of_the_home_are_down`.

It is the only thing so far that brings refusals under 0.3%.

## That test

The vote is not at fault. The stream began with an unsure cursor, and gives the last earlier message once a read is sure. The vote makes reads sure at 30 s. With no vote, starting the two keepers again gives the very same message:
`a_new_stream_gives_no_old_message_once_those_keepers_are_back` is expected to fail.

The branch `replace-early-2` is rebased, and waits 30 s for each 200 stores. By the arithmetic above, 200 stores cost each node under 1 GB a month, and at 6,000 an outage under 15 minutes causes no vote. Neither is measured.
It also fails `a_keeper_that_returns_to_two_fellows…`, which was not traced. Only 97 of the simulator's tests have run with the early vote.
