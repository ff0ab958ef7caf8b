# A change of users succeeds only once the network has it

**Found by** a model tester. `user add` succeeded with no warning while the line was down, and a restore then lost the user. Another showed that `admin-token` followed by a restore revived the old token.

**Cause.** Only a node with siblings waited for the network, and not for every call.

| call, on a node without siblings | before | now, if the network has not stored it in 6 s |
|---|---|---|
| a new user, device, hook or link | success | `503`, and the token is withdrawn, as among siblings. `user add` then asks again with `unstored`, and prints the token with a warning |
| a quota, a subscription, an import | success | `503`. It holds here, and the node keeps trying |
| a revocation, a reset, closing links, removing a subscription | success once on disk | the same. The commands that only end something exit with 0 and a warning |
| any write of a user whose first account is new | success | the same, until the account's key is stored |
| a sign-up | success | `503` for a numbered try. Any other gets its token with a `warning`, since it could not ask again |
| `admin-token` | returned at once | waits for a running node, up to 15 s, and otherwise warns |
| `user confirm` | success | unchanged, since it is the way out of an outage. Health warns of what it owes |

A success with a field `warning` was weighed for all of them. But a program that checks only the status would lose its users as before.

**Tests.** `restore_loses_user_added_in_an_outage`, `restore_undoes_admin_token`, also with `--stopped`, and `no_change_of_users_succeeds_while_only_the_disk_has_it`. Two tests of owed revocations now expect the `503`, and check the rest as before.

**Cost.** Each of these calls takes one publish's time, and in an outage 6 s. I first had the commands fail too, but two older scripts showed that operators are promised them while a restored node has yet to reach the network.
