# Four slips of the operator's commands

A model tester found them all.

| case | cause | fix |
|---|---|---|
| `join_with_index_clears_an_invitations_doubt` | A use of an invitation that is in doubt made a new folder of notes, and that folder is the sign of a latest copy. `invite` then gave out used serials. | Such a use leaves no note, so the doubt stays until the operator ends it. |
| `backup_succeeds_without_the_nodes_key` | Every absent file was skipped, where only the admin token's may be. A folder that is a link was copied under its target's name. | An absent file fails the backup. A file under the config's folder keeps the name that the config gives it. |
| `deleted_admin_token_skips_the_remedy` | A start that made a new token did not close the siblings' links or change their secret, as the command and a reload do. | It does if it replaces one. |
| `advice_for_a_replaced_api_token_fails` | One sentence served both a token in a file and one in the config. | The second says to edit the config first. |

**Open,** with no attempt: `reset_in_an_outage_gives_no_code`, and `export_is_not_listed`. Making an export wait for the network would refuse it just when a user most wants to leave.
