# Every node that has an account follows its backup

Found by the testers `public`, `pages` and `leads`, which are models (N31, N32, N113). After a move, the old node notified of rooms that were left and people who were ignored,
put the account back in a room once its leave had expired, and refused to take it back.

**Cause.** A backup was read once, at a start. `import` did not know a copy of one's own account from another.

**Fix.** The backup is streamed, as the inbox is. An entry that was only read may lie on one store, so each node publishes its own copy. Importing one's own account merges it by versions, so an import can be repeated.
A stream can be late, so a node also renews no presence under another node's later leave, nor when it has not read the backup for two thirds of a retention.

**Tests.** In `rooms/tests/rooms/copies.rs`, `the_old_node_follows_…` and `the_old_node_does_not_undo_a_leave_…`. In `ledgerpost/tests/rooms/http.rs`, `an_account_moves_back_…`.

**Cost.** One more stream for each account, and a start reads the whole backup. Each node that has an account renews its backup, and reads the rooms that it joins elsewhere. An old node on 0.3.0 behaves as before until it restarts.

**The script of N113 went on failing,** and so did its control. It took the new request that a message sends to one who has left a direct room for a wrong notification.
`old_node_goes_on_notifying` now expects exactly that one, and still shows three wrong messages on 0.3.0.
