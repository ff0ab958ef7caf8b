# Only an account that is noted as missing passes by name

**Found by** two testers, both models.

| script | how it showed |
|---|---|
| `restore_gives_namesake_a_revoked_account` | After a restore with an empty data folder, a new Bob who was added before the node had reached the network read the revoked Bob's private room. |
| `new_key_gives_namesake_a_revoked_account` | After a new `node.key` he did so at any time. |
| `revoked_namesake_hides_missing_user` | A revoked Ann came back with an old `users.json` for a moment, and so hid the account of the Ann who was missing. |
| `revoked_stand_in_costs_a_later_account` | Once a stand-in had been revoked, the real user's account never passed again. |

**Cause.** The [rule](a-user-who-is-added-again.md) was that the last account of a name passes unless a list says that its user was revoked. That list is in the data folder and in a topic of the node's key, and `accounts.db` outlives both. So each way to lose the list gave an account away.

**Fix.** The default is now no, and the evidence lies beside the keys.

- An account passes only while `accounts.db` notes it as *missing*. Only a start makes that note, for an account that was served until then and has no user. A revoked user's account never gets one, nor does any that an earlier release retired.
- `accounts.db` counts the revocations that it has witnessed, and `user revoke` waits for that. If `users.json` or its mark counts more, the file is from before one. It then makes no note, and drops those that it has.
- The list only takes notes away, for good. Nothing passes until this run has read it from the network, whatever `user confirm` says. Nothing passes if two accounts of the name are missing.
- A user who comes back after a stand-in's revocation is known to their successors by a new hash, so that revocation is spent and the next one counts.

**Tests.** The four scripts failed before. `accounts_from_before_a_revocation_go_to_no_namesake_though_no_hash_is_left` checks the count.

**Cost.** Three tables, which older files get as they are opened. Each revocation writes `accounts.db`. It takes `room recover` after a restore of an `accounts.db` from before any revocation, and for a user who went missing before this upgrade or in its very start on a node that had revoked anybody. A user who is added again gets `503` from rooms until the node has read its revocations.

**What a tester of this fix found.** Each script failed before its fix.

| script | cause | fix |
|---|---|---|
| `revoke_on_full_disk_stops_rooms` | The count had to be written, and a failed write stops all rooms. | A file that lags is safe, so the write may fail, and is tried again every 10 s. |
| `old_accounts_are_taken_for_current`, `restarted_count_hides_a_revocation` | The count can be fooled, by a start with an old `users.json` or by a lost mark. After a new key no list stood behind it. | The file notes under which key of the node each owner got an account. Under another key it never passes by name, so those users need `room recover`. |

**What is left.** An `accounts.db` from before a revocation can still pass that account if the count is fooled or lost, and the data folder and the network have both lost the hash. The network loses it when the node is off for most of a retention, or with a new key if the backup is from before this release.

`stand_in_outlasts_a_whole_restore` stays open. An `accounts.db` from before the stand-in cannot tell her from the real user, added again and revoked. To disregard that revocation could give the account away.

**Rejected.**

- To pass nothing by name is simplest, but costs every user a manual import after a lost `users.json`.
- To note *revoked* in `accounts.db` keeps yes as the default, so older files and backups would still give accounts away.
- To wait only for the end of the doubt fails with a new key, whose topic is empty.

Revoking a user who has an account still stops all rooms on a full disk (`revoke_on_full_disk_stops_rooms --account`, expected to fail). No fix was tried.
