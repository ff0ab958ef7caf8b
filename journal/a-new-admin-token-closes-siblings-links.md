# A new admin token closes the siblings' links too

**Found by** a model tester. After `admin-token` on one sibling, a link that another had made still worked, though the manual says that all end.

**Cause.** A link's series follows from the token of the node that made it.

**Fix.** A replacement by the command or a reload is noted in `users.db`, and once the log is whole the node ends its siblings' series. A token that the node replaces by itself, after a restore, closes only its own links, since nothing has leaked.

**Test.** `sign_up_link_outlasts_siblings_admin_token`.
