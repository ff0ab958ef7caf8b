# A community beside a plain model

**Problem.** Most of the communities' bugs were two rules that meet, such as approval and `undo`. The seeded tests asked only that nodes agree, and they can all agree on a wrong answer.

**Design.** `crates/rooms-sim/tests/rooms_sim/model` makes 60 calls, one at a time, by seven people on three nodes: joins, leaves, sends, roles, removals, bans, `undo`, entry, approvals, timeouts, deletions and a channel. Nodes stop, die and lose `rooms.db`, and in every fourth seed all messages expire. After each call it compares the answer, the members, and two people's rules and pages with a model that replays a list of deeds. The model has no records or passes. CI runs 20 seeds; `FIRST` and `SEEDS` choose others.

It leaves out calls that cross, an `undo` of an `undo`, roles from two givers, `recent`, slow mode and reports. A tester found [three bugs](spared-grants-outlived-the-rescue.md) that need what it leaves out of `undo` and roles.

| fresh seeds | differ | what they showed |
|---|---|---|
| 400 | 8 | [A former moderator outlasted his removal](a-former-moderator-outlasted-his-removal.md) (4), [an undo ended another's approval](an-undo-ended-anothers-approval.md) (2), and the test did not wait for a presence to be renewed (2) |
| 2,000 | 3 | [An undo gave a role to one who had left](an-undo-gave-a-role-to-one-who-had-left.md), a spared grant kept its holder approved, and the test gave a join under 5 s to show |
| 2,000 | 5 | [An undo with a purge purged nothing](an-undo-with-a-purge-purged-nothing.md) (3), and two errors of the model |
| 2,000 | 5 | Errors of the model, about a demoted member's leave and a ban that returns |
| 2,016 | 2 | An error of the model, which is left |

Each run followed the fixes for the one before. Where the model was changed, the engine's answer was one that the manual allows.

**What is left.** In seeds 40772 and 41151 an owner makes somebody an owner and takes that back, a moderator removes him, and the first owner is undone. The engine lets the removal hold, as the manual says. The model gives him the rank back first, and so drops the removal.

**Wrong guess.** That 400 seeds without a difference would do. The last two bugs each showed in about one seed of a thousand.
