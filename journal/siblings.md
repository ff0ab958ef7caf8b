# Several nodes serve the same users

## The problem

Messages outlasted any machine, but a user had nothing while her node was down. [The users' log](the-users-log.md) put users into the network, for one writer.
Siblings share that log. This entry is about tokens and the secret. [Another](a-retry-through-a-sibling.md) is about rooms.

## Trust lasts 55 s

A node with siblings reads the log whole every 15 s, and admits tokens for 55 s from the start of its last such read. Streams on the log's topics only ring for a read, so a revocation usually takes a second.

Each request and each batch of a stream asks the clock. A timer alone would not do: after a pause, nothing makes it fire before a waiting delivery. The clock is the one that counts a machine's sleep.

A revocation is acknowledged once it is stored *and* a later read has shown that the node is still a sibling. An unknown token causes a read, at most once a second, so a new one works everywhere at once.

## Changing the secret

| option | verdict |
|---|---|
| The operator carries the new file to each sibling | The rest are out until she does, and again after any restore. |
| New topics for the new secret | A restored folder would find a quiet log under the old one, and trust it. |
| The removal is a record, and nodes change the key whenever the records call for it | Two nodes then change it at once, and a removed node can write such a record too. |
| A *handover*: one message under the old secret, with a copy for each node that stays | Chosen. Whoever finds it publishes it again, reads, and then changes over, so its author is nobody special and nothing waits on a disk. |

The removed node still has the old secret, and can date a message back. So other nodes' messages wait until a read has ended. A copy that was whole just before takes them, since they are then under a minute old.
Any other takes none, and waits for a renewal under the new secret if it would lack a record. A node that finds two handovers cannot tell which is forged, and asks for the file.

The model (`users/src/log/tests/siblings.rs`) has four replicas crash and come back with any backup, while two remove the others, in every third race at once. Removed ones forge users.
Its 2,000 seeds had 39,732 acknowledged revocations, 3,544 removals and 27,349 forgeries.

| rule taken out | the model |
|---|---|
| a stale copy takes no message at a handover | admits a forged user at seed 0 |
| it then waits for a renewal | lacks an `End` at seed 3 |
| an heir publishes the handover again | admits a forged user at seed 69 |
| a sibling's other handover is a doubt | lacks an `End` at seed 48 |
| the change waits for a read that began once the handover was stored | passes 2,000 seeds. The rule was reasoned |

**My wrong guess** was that a stale copy could take the messages of the handover's heirs. At seed 23 an heir of the first handover was removed by the second, and forged under the first secret.

What is left: once the network has forgotten a handover, a removed node can mislead one that is restored from before it. And it keeps the accounts' keys, which cannot be changed.

## A reset is one record

To end each known device would miss one that a thief makes through a sibling at that moment. So a device names the reset that it stems from, and a reset ends the user's own token and all earlier resets that it knows.
The hash of her own token is also her id. In the topic that 0.4.0 reads, a marker follows it, or a node that lost `users.db` would end her.

## Two first accounts

Two siblings that each made a user's first account would leave the rooms of one behind. To make accounts with their users would have a node follow two topics for each user who never chats.
So among siblings the first key follows from the secret and the user's id. Whoever has the secret can read the keys in the log anyway. [A seed for each user](a-seed-for-each-user.md) has since replaced that.

The first key of Web Push follows from the secret too. While it was random, three siblings that were asked at once gave three keys.

## What a tester found on real processes

| find | mended by |
|---|---|
| Two nodes removed each other. Both said so, both admitted tokens, and a revocation on one never held on the other. The model's removers never remove each other. | A node that finds a handover without itself stops until `user confirm`. To let the earlier one win would trust a date that a removed node chooses. |
| Added again, the loser brought its `End` of the winner, which then served unlisted and was dropped by the next removal. | A joiner lists those again that write under the new secret. To list all that the new log has would undo real removals. |
| Three sign-ups that crossed all heard that the link was used up, though nobody had used it. | A node claims again, after a random pause. |
| A link that was closed while its sibling was removed worked again once that was added. | Closing ends former siblings' links too. |
| An edit through a sibling that had yet to hear of the room got `404`, since a call waited for only one read. | It may wait for the list of rooms, and then for the room. |
| A tab could not reach a sibling that was added after it had loaded, because of its content policy. | It loads the worker's copy of the page. |

## Figures

`tools.check.siblings`, with a debug build, 40 ms round trips and nine nodes on four cores of a busy machine:

| | first run | second |
|---|---|---|
| acknowledged messages, none lost or doubled | 6,250 | 6,289 |
| the slowest call while a sibling was killed, restored or wiped | 282 ms | 248 ms |
| while it was paused or cut off, of which the client waits 2 s | 2,343 ms | 2,272 ms |
| notifications, and the requests that they took in 16 faults | 421, 430 | 419, 428 |
| with 100,000 users who have no accounts yet: adding a sibling | 7.0 s | 4.8 s |
| a start | 5.5 s | 3.5 s |
| a start without `users.db` | 3.8 s | 3.0 s |

Each start reads all that the topics hold. The 100,000 users were made in minutes, many to a message. A log that has a month of renewals and single sign-ups is several times as long, and was not measured.

## Three open bugs that siblings do not mend

- `lost_revocations_keep_users_out`. A sibling could vouch for a node that cannot read the log, but a single node has none, and its disk cannot show that it is the latest.
- `lost_sign_up_burns_link`. A second try with the same name could replace a user whose token has never been used. But that token may have been delivered, and whoever has the link could then end it.
- `forgotten_log_revives_access --keyless`. That backup has `known-stores` and no data folder, which could mark it as restored. This would pass the test, and not if the data folder were restored too. It is the kind of guess that the log has replaced.

## Crossed removals, and the check

A node that says that it lacks the new secret needs `sibling add` with the new file. That happens if it joined during a removal, if two removals crossed, or if a removed node has forged one.
Of two nodes that remove each other, at least one stops admitting users. After crossed removals, run `user confirm` on one node that is to stay, add the others again with its secret, and check `sibling list`.

Each sibling reads every room of every account, so three take three times the reading of one. It also reads the log four times a minute.

`python3 -m tools.check.siblings BINARY` has three siblings killed, paused, cut off, restored from an old backup and wiped, each in turn, while their users send and read.
It demands that no call takes over 5 s, that no message or notification is lost, that no message is doubled, and that no revoked token works. With `--users 100000` it demands that they start within 30 s, which took 3 to 7 s on four cores, for users without accounts.
