# 15e1cbd8 is 0.5.0, and peers of 0.4.0 are turned away

**Problem.** The manual said that each release links only to the one before, but nothing refused an earlier one. So a dozen gates served 0.4.0, several bugs lived in them, and 0.3.0 still linked with seven unmended faults.

**Decision.** 15e1cbd8 is release 0.5.0. Its own code wrote its frames and a sample of seven stores, before any format changed. The sample adds two siblings, a user who was reset, a community and a send that failed over.
A hello whose release is before 0.5.0 gets "no room", so that the old node backs off. If it is a member's, `status` names its address and the step.

| option | verdict |
|---|---|
| Refuse a hello with no abilities. | It says the same today, but the next release would need a bit whose only meaning is its number. |
| **Refuse by the release in the hello.** | Kept. 0.4.0 calls itself 0.3.0, and both are before 0.5.0. |
| A new link protocol. | 0.5.0 could not link either. |

**Ended, not mended:** K32, K45, K65, K113, K137 and N45. All needed a live node of 0.4.0 or earlier.

**Cases with an old relay.** Sixteen cases ran a relay of 0.3.0 or 0.4.0 among new stores, to get its data. Their stores now run 0.5.0, which links to both, and the node under test is a new relay. No assertion changed.
`going_back_loses_levels` and `import_revives_deleted --old` now use 0.5.0 as their old release.

**Wrong guess.** The sample's nodes said that their files were too old an hour after it was made, and I moved its brief retention a day into the past. That changed nothing: stores count how long they have kept messages by running time.
So confirming closes the sample's sign-up link, as documented, and only the upgrade check tries links of 0.5.0.

**Not deleted.** Custody's `has_answered` was listed as serving only 0.4.0. It also passes over a custodian that is silent, and now keeps a copy from replacing [one that is on its way back](a-fork-outweighed-a-checkpoint.md).

**Test.** `only_a_release_from_before_the_last_is_turned_away_and_the_step_is_named`.

**Cost.** A network that still has stores of 0.4.0 must upgrade them first, or new stores take them for dead.
