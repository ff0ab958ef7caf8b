# A move erases the key on the old node

**Problem.** After a move the old node went on reading and writing as that person, for good (`moved_key_stays_on_old_node`).

**Option: the backup names the account's home, and the latest entry holds.** That rests on clocks. An import through a slow clock, or a crash before its entry is published, makes the *new* node erase the key.
And whoever once had the key could put its owner out of any later home.

**Decision.** Each record of an account in the users' log has a secret name, its *stay*. An export carries it. The importer writes a new record, and so begins a new stay, and then ends the export's in the backup.

- Ended stays only add up, so no order or clock matters. The last import's stay is in no export yet, so some node always has the key. The simulator crosses two moves and kills a node between its commits.
- An old export or an old node knows no later stay, so it can put nobody out there.
- The old node writes `Moved` in its users' log. That is no `End`, which would count as a revocation, and could not tell a restored `accounts.db` which account to erase. Siblings follow the log.
- `users.db` and `accounts.db` overwrite what they delete. The sealed copy in the network is no longer renewed.
- The old node hears by its stream, within a second or two. To be sure at once it would have to read the backup before each write, so the case now allows it 5 s.
- `keep` is for one account on two nodes, which was every import before. Eleven tests and cases of that give it now.

**What it does not do.** An export of 0.4.0 names no stay. Giving all old accounts one fixed stay would have let an upgrade erase the key on the node where its owner lives.
Siblings derive a first account's key from their secret, so they can do so again. A thief with an export can put its owner out of the node that made it, where she finds an empty account and is not told why.
A stolen key still cannot be replaced.

## The renamed admin

In a file of 0.3.0, a renamed admin's row is that of an early user who was revoked after the file was copied. The node used to guess the second, and made her an empty account.
It now stores the doubt, and refuses her calls with the name to `room recover`. `import` or `rename` ends the doubt. The case demanded her rooms at once, and now demands the refusal, across a restart, and then her rooms.
