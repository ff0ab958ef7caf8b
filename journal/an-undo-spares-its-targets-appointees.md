# In a community, an undo spares what its target's appointees did

**Problem.** A community's one owner has made all its moderators. When her account was stolen, the only remedy [voided every ban that they had ever made](the-founders-rescue-lifted-others-bans.md), and nothing listed those. No record tells an honest moderator from the thief's second account.

Only the last option was built. The others lost on paper, so they have no numbers.

| option | why not |
|---|---|
| An `undo` from a time on | Changes have no time. A copy's time is that of its last renewal, and a thief could date his as he likes. |
| Refuse an `undo` that would void others' changes | The rescue would be refused in every real community. |
| Warn, and change nothing | The bans could be made again, but not the deletions, timeouts and approvals. |
| The rescuer signs the others' bans anew | They would be her own, so no later `undo` could void an accomplice's. |
| **Spare the grants, and demote their holders** | Chosen. |

**How.** The removal names its target's grants of roles, so those stay valid. In the same publish the rescuer demotes the holder of each spared grant, down the whole chain, and names their messages and those of their changes that count by then. So nobody keeps a power that the thief gave, and an accomplice's changes stay his own: `remove --undo` of him voids them. The answer names those people. No format changes, and 0.5.0 reaches the same verdicts.

It errs on the side that can be mended. An accomplice's ban that stands is listed in `members`, and one call ends it. An honest ban that was lifted left no trace.

**Only in communities.** In a private room an accomplice's invitations would stand, and let his guests read on. There, an `undo` still voids all that rested on its target.

**What is left.** The target's own older bans and channels go, as `undo` says, and the warning lists them. A moderator whom the thief has undone stays so, since nothing tells that from an honest `undo`. One who has used a spared grant also loses an equal role from somebody else, and the warning names him.

**Wrong guesses.** The first build demoted only those who would have kept a role, and let stand all that the `undo` made valid. [Both were wrong](spared-grants-outlived-the-rescue.md).
