# What an upgrade from 0.3.0 finds in the accounts

**Found by** testers, all models. Each script failed before its fix, and is its test.

| script | how it showed | cause | fix |
|---|---|---|---|
| `admin_renamed_back_loses_rooms` | An admin who was renamed in the same start as the upgrade got an empty account. | 0.3.0 did not note who the admin is. | The first start takes the only served account that is filed under a name and has no user. |
| `old_import_spoils_export` | An account's own export was refused. | 0.3.0 had imported a time of joining of 2^63. | Such times and marks are dropped as an account is loaded. |
| `going_back_loses_levels` | Levels were lost after going back to 0.3.0 and upgrading again. | 0.3.0 saved a cursor of the backup, past entries that it could not read. | That cursor is not loaded. |

**Cost.** None.

**What is left.** Users of early releases are filed under their names too. So if the admin's former name was not `admin`, the node takes the account only if it has revoked no token and was not restored. Otherwise the old name brings it back.

**Wrong guess.** The first try mended the times in `export`, which left them wrong on the node.
