# One who awaited approval reached all members (W6)

**Found by** a tester, a model.

**How it showed.** A banned person signed up again, joined, and waited for approval. He listed all members, and his abusive name came to their sidebars by requests and invitations, and was offered as a mention.

**Cause.** A community's rules covered only its messages, typing and reports.

**Fix.** `members` shows one who waits only the moderators, gives his name only to them, and gives no `mention` for him. Messages still show their authors' ids, so requests and invitations are checked too. The sender's node refuses one to a member of a community that silences him, unless the two share another room. The reader's node does not list those of one who is banned, timed out or waiting, which covers what was sent before he was silenced.

**Tests.** `one_who_may_not_write_reaches_no_member…`.

**Cost.** A friend's earlier request is hidden while he waits. An account that never joins can still write to any id that it knows, as everywhere.

**Wrong guess.** At first plain members were not shown the waiting at all. `tools.check.community` rightly failed on that, since all nodes must agree on who the members are.
