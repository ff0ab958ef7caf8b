# Users are records of one log, which the network has too

## The problem

A restore must revive no revoked token. The node judged its files by their inodes, by marks whose names outlast a restore, by eras, and by a note in shared memory.
Some twenty entries of this journal each closed one edge of those guesses. Five tests still showed a token that came back, and a restored `accounts.db` revived webhooks.
A user who was lost with `users.json` got her account back by her name, under four conditions, which had bugs of their own.

All share one cause. A disk that is rolled back has the bytes of a disk that has just restarted, so no local sign can tell them apart.

## The design

- Users, devices, admin tokens, links, claims, accounts' keys and settings are records of a set that only grows. `End(id)` is final. Order and repeats change nothing, so an old file is a subset, and merging is all that a restore needs.
- The set is in `users.db`, and in three topics, sealed under the random secret of `users.key`. Writes and whole reads need two topics. Their names follow from the first node's key, so a folder without `users.key` finds a log that it cannot open.
- A token needs one whole read since the start. Only the first start of a key that was made minutes ago on this machine is spared that.
- A sign-up publishes a claim, reads, and counts.
- Only a command sets the admin token. No account passes by name, since no user is lost any more.

The core (`users/src/log`) does no IO, and was modelled before the rest was written. One to three replicas take 3,000 seeded steps each. They crash at any step, come back with any backup or with only the key,
and publish copies that are lost or not acknowledged, while time jumps by up to 1.1 retentions. The model asserts that a copy which calls itself whole has every stored `End` and key, and that sign-ups never exceed their uses.

| rule taken out | the model |
|---|---|
| an old disk without a renewal is in doubt | fails at seed 1 |
| only a renewal's last message vouches for it | fails at seed 45 |
| a renewal counts only for a later read | passes 1,000 seeds. The rule was reasoned, and has a test of its own |

On real processes, 3,500 sign-ups had the node receive 28 MB, and 3,500 revoked devices 7 MB.

## What changed from the design on paper

| on paper | built | why |
|---|---|---|
| A renewal publishes `Begin`, reads, publishes all, and publishes `Done` | Its last message carries the time at which its read began | The time says all that `Begin` did. A renewal counts only for a read that began after it was seen: otherwise one topic can be read before its first part and another after its last |
| A log without a renewal needs `user confirm` | So does only a *disk* that was last whole over 7/8 of a retention ago | A node with nothing but its first admin token then publishes nothing, ever. That is nearly all of 40,000 nodes |
| A whole read asks three topics | It asks two, and the third after a failure or 2 s | A start costs two reads, against one before |
| A claim stands for good | A try that fails ends its own claim. Each try has its own, and those that lead to one token count once | A full disk or an outage would burn the link. With one claim for all tries, one try's `End` would free the use that another had just spent |
| One admin token for the set | One for each node | A folder that is brought to a new key gets its first token without a command |
| Room on the disk is set aside for revocations | A revocation succeeds once the disk *or* the network has it | Every start reads the network, so that copy is as good. SQLite cannot use room past a file's end |
| `rusqlite_migration` | `user_version` | Its release 2.9 needs `rusqlite` 0.43, and we have 0.44 |

A running node that has once been whole stays so, since a set of one is its log's only writer. Siblings must judge each read anew, and the model stops a replica that has not read for half a retention.

## What it costs

- **A node that restarts while it cannot read refuses all tokens**, for the status and the metrics too. Before, a restart within ten minutes did not. Commands on its machine still work, and `user confirm` ends the wait.
  A lease of a few seconds for plain restarts was weighed. It is the same guess with a smaller window, within which a folder can still be moved away and back.
- A sign-up needs the network, and a node that was off for most of a retention needs `user confirm`.
- Each change is three small publishes, and a revocation a fourth, in the topic that 0.4.0 reads.
- Subscriptions and imports now count in their user's quota, or anybody could grow the log at will.

## `accounts.db` is plain SQLite

It was a copy in memory, written as pages and then lines of SQL, so that any copy of the file was sound. That mattered while it held the only keys. Now a torn copy costs only read marks, and `ledgerpost backup` makes none.
It has a rollback journal, since a write-ahead log leaves the file itself behind and needs room to be read. A commit takes five syncs, against one or two. A journal is still tried on a copy first, lest it meet a restored file.

## What a test from outside found

Each mix of old and lost files held, as did migrations from 0.3.0 and 0.4.0 that were killed 50 times. A start with 3,000 users took 0.3 s. These did not hold:

| fault | mended by | weighed |
|---|---|---|
| `user revoke` on an old, unread copy ended an earlier user of that name, and said that it was done | It still ends those, but fails until the log is read | A record that ends a name up to a time. It would also end a user whose stand-in was revoked |
| `close_sign_ups` there ended a series that was closed already | A setting whose version is part of the series, written only by a copy that is not whole | A refusal. But nothing is ambiguous about "all links" |
| `user confirm` after the log had expired gave a spent link its use back | Such a confirmation closes the links | Leaving it to the operator, who has no list of links |
| A user's quota of 1 GiB could go into the log, and so into memory for good | 4 MiB at once, and then 1 MB a day | Dropping ended devices. Their `End`s stay, two million to a quota |
| `admin-token` replaced nothing under `api.token`, and `backup` left out a key in another folder | The one refuses, and the other copies it | |

A backup without `users.key` is still taken for an upgrade once the network has forgotten the log. To ask for `user confirm` there would ask it of every node that upgrades.

## Wrong guesses, and what is left

- The hash for 0.4.0's topic was first sent without waiting. A test that stopped the node just after a revocation found it missing there.
- Hashes from that topic were first published again at once. So one start without any files sealed them under a key that was then thrown away, and the right key needed `user confirm`.
- The lab counted 57 requests to a wiped store as never answered. I blamed a wait of 8 s for the read, and cut it to 2 s, which changed nothing. The store had refused the connection, and the lab had dropped what waited for that without an outcome.
- A subscription that came from the network after its rooms had no floors, and so never notified.
- Three topics do not help `lost_revocations_keep_users_out`. With three of five stores down, no topic can be read whole, and to refuse is right.
- `lost_sign_up_burns_link` stays. A retry without a number has the bytes of a second person of that name, and `a_link_gives_as_many_tokens…` demands that those be told apart.
- A crash between a claim and its user spends that use, unless the client retries with its number.
