# Handovers stay in the network, and no node is confirmed deaf

**Found by** a model tester, twice. A sibling that had missed a removal for a retention was told to run `user confirm`. It then served for good under the old secret, healthy, and heard of no revocation. And one that was restored from before its `sibling add` got the same advice, and then knew no user.
It was known already that a removed node could mislead one that is restored from before a forgotten handover.

**Cause.** The one message that says that the secret has changed expired like any other, and what no key opened was passed over.

| option, all but the last on paper | verdict |
|---|---|
| Any message of a listed sibling that no key opens keeps users out. | A first node that has lost its files writes just such messages. It would lock out the siblings that hold the only right secret. It also misses siblings that were added after the backup. |
| Each renewal makes a new handover from every former secret to the present one. | It meets the original for a retention, and a node that finds two cannot tell which is forged. |
| **The log keeps each handover, and nodes publish it again,** at each start and every quarter of a retention. | Chosen. An heir's folder of any age follows it with no operator, and a removed node's learns that it is out. |

- Only the chain that leads to the present key is repeated. A handover that lost a crossing would put siblings of 0.5.0 in doubt at each repeat.
- For a former secret whose handover nobody has, such as one of 0.5.0 that has expired, a *bare* handover says only that it has changed. 0.5.0 understands that too.
- A node that has joined siblings repeats its farewell in the topics of its own key in the same way.
- Siblings of 0.5.0 repeat nothing. So a copy that would need `user confirm` and finds a farewell, or another node's messages that no key opens, asks for `sibling add` and refuses to be confirmed. A word that was given before the read does not cover that either.
- A copy that is whole goes on serving, and warns if a listed sibling writes what it cannot open. So does a sibling that was confirmed in an outage, until it has read the log.
- `user confirm --alone` is for a node with no sibling left. Without it, anybody who knows the topics could keep an old folder shut for good. It changes the secret, so that any sibling that returns finds that out.

**Tests.** `restored_sibling_misses_revocations`, also with `--off` and `--last`, `restored_sibling_is_told_to_confirm`, `a_removed_sibling_misleads_no_backup_however_old`, `a_backup_from_before_a_forgotten_handover…` and `a_sibling_that_has_lost_its_secret…`.

**Cost.** For each former secret, three small publishes at each start and each week. A node's old backup, with its node key, now leads to the present secret for as long as that node is a sibling, and not only for a retention.

**Left.** A removed node that is modified can still mislead an old folder while all siblings of this release have been off for most of a retention.
