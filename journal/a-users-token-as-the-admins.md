# A user's token is refused as the admin token

**Found by** a tester, a model, following the manual.

**How it showed.** With a user's token put in `admin.token` and then deleted, the next `user list` aborted the node.

**Cause.** Both are in one table by their hashes. The admin took the user's entry, and its replacement removed it.

**Fix.** A start, a reload and `doctor` refuse an admin token that a user or a device has.

**Tests.** `users_token_as_admins_aborts_node`.

**Cost.** One pass over the users at each start and reload.
