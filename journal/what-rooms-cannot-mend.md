# What the rules of rooms cannot mend

**Found by** models. These stay open, each with a test that is expected to fail. All options were weighed on paper.

## Two histories leave the same records

Nodes that have the same records must agree. A change has no time that can be trusted, since its node dates it and any member renews it. So no rule can treat two histories differently if they leave the same records.

| bug | the innocent history with the same records | what the other verdict would cost |
|---|---|---|
| A moderator on a revoked, modified node bans somebody. | He banned them just before the revocation. | A revocation would lift acknowledged bans, and give a private room's keys to those whom he removed. He could also take his key to another node. |
| One who has stepped down takes a ban back, by a second resignation that names less (K96). | The shorter one is the true one, and he has forged the ban and the longer one since. | If either's list would do, a former moderator could ban for ever. |
| A link's holder admits another account as the link closes (K88). | A stranger joined by the link at that moment. | An acknowledged join would be void. He could also have admitted it a moment earlier. |

The first two need a witness who countersigns each change. A room with one moderator has none, and 3d626c98 would judge the same log differently.

## What a node of 0.3.0 asks for

In `old_node_reopens_link`, `old_node_revives_ban` and `old_node_voids_invitation`, the old program signs a record that leaves something out. A new reader that judged it otherwise would get other members and another epoch than the old ones,
so each would give the room's keys to people whom the other has removed. A new node could only sign a correction in the name of a moderator who has not asked for it, and the room may have no such node.

In `old_export_loses_to_backup`, an export from before a rename and one from after renaming back are the same bytes. The backup is right in the first case and wrong in the second, so `import` says that it has chosen.

## A key cannot be replaced (K44)

The account is its key. The old node, or a thief, can sign whatever its owner can, a replacement too. It would take a second secret from the time of the account's making, which no account has.

## Possible, and not built

- **Too many keys.** An honest move passes on all keys that count, and nothing shows who named one first. Blaming the longest list, the keys that nobody else names, or the earliest publish each fails against two accounts or a false date.
  To read on without the refusal would leave messages out in silence. It takes keys that are signed by their makers, one for each epoch, which 3d626c98 does not pass on. The test is `a_refusal_for_false_keys_names_no_honest_member`.
- **A long log (K95).** Judging a member's grant alone would pass the test, and a flooder would send removals instead. [Judging off the thread](a-long-log-takes-only-its-rooms-turns.md) is the fix.
