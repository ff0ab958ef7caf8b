# An import gives nothing as news that was read on the old node

**Found by** a tester of the clients, a model (`import_replays_old_messages`).

**How it showed.** `follow` gave 40 old messages just after an import, and IRC 20.

**Cause.** History counted as news if it was later than the join, which an import keeps.

**Fix.** The timeline notes the time of the import. History from before it is news only if it is an unread message.

**Tests.** The script, which failed before.

**Cost.** One row for each import.
