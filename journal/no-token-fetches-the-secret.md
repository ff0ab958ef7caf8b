# No token fetches the siblings' secret

**Found by** a model tester. One call with a leaked admin token gave the secret. After the documented remedy its holder added a node of his own as a sibling, and took over a user who had come since. `user list`, health and `doctor` showed nothing.

**Cause.** The token was the only check on a secret that outlives it.

## What else the token could leave behind

| with the token he could | now |
|---|---|
| fetch the secret | No answer has it. `sibling secret` reads `users.key`, and the node only names its id |
| list the node under a URL of his own, to which clients fail over with their tokens | needs a proof, which is a keyed hash of the call's fields under the node's key |
| make a node without users a sibling of his own | needs the proof too |
| make links and reset codes, and give the admin a webhook | those ended with the token already. [A sibling's links](a-new-admin-token-closes-siblings-links.md) now do too |
| reset a user and take her token, `recover` a revoked one's account, or export the admin's | `user list` gives the last reset and the last export of each account. Resets under 0.5.0 show too, by their links' dates. Its exports do not |
| revoke a user, and add his own under her name | `user list` gives the time at which each was added |

## A secret that was fetched under 0.5.0

| option, all but the last on paper | verdict |
|---|---|
| Every replacement of the token changes the secret. | A routine replacement would void the file that rebuilds a lost node. That trades a leak for lost users. |
| The upgrade changes it. | The same, for everybody, and unasked. |
| A mark on the node's listing says that 0.6.0 made it. | It misses a node that went back to 0.5.0 afterwards. |
| **`users.db` notes that 0.5.0 may have had the present secret.** The next replacement then changes it, once, and says so. | Chosen. 0.5.0 listed the node before it gave the secret, so a node that was never listed drops the note. |

The note is in a table of its own, and the format's number stays. Otherwise `admin-token` of a new package would write a file that the running 0.5.0 cannot read, and the old token would go on working.
Siblings wait 6 s for each that is listed before them, so that replacing all tokens together crosses no two changes.

**Tests.** `replaced_admin_token_leaves_its_secret`, also with `--upgraded` and `--sibling`, and `only_a_secret_that_an_earlier_release_has_had…`. The script as first written failed when the thief's node was refused, and now passes then.
`leaks_end_as_the_manual_says` tries the manual's rows for a user's token, the admin token and `users.key`. It showed that the holder of `users.key` can also add and reset users on the operator's node, which the row now says.

**Cost.** Two calls of the API no longer serve a token alone. An export adds a record, at most one a minute for each user.

**Left.** Whoever fetched the secret has the keys of the accounts of that time. If the token was replaced under 0.5.0, the secret changes only at the next replacement. A sibling of 0.5.0 still gives the secret to its own admin token.
