# A deletion, an edit and a leave last as long as what they end (K41)

**Found by** testers, all models (`fast_clock_undoes_edit_and_leave`, `import_revives_deleted --old`, and three tests of the rooms' crate).

**How it showed.** Stores kept a message that a fast clock had dated, or that a keeper on 0.3.0 had dated anew, for longer than its deletion or its edit. The same brought back the presence of one who had left.
A member's failed deletion counted only on the nodes that had seen it, and one that was shed in a flood counted nowhere.

**Cause.** A deletion was taken to be younger than its message, and nobody knew which deletions deleted anything. Anybody can sign one, so none could be renewed or passed on.

| option, on paper | verdict |
|---|---|
| Remember the messages that come dated ahead, as before. | None looks ahead while all clocks are, and a restart forgets them. |
| Remember each room's latest 16,384 messages. | A megabyte for each room. |
| **Look the message up when its deletion comes.** | Chosen. |

**Fix.** A node saves a *tombstone* for each deleted message that it has, with its author and its time. Members renew the smallest deletion of each until a copy is a retention younger than the message, unless it is padded.
That also passes on one that has only been read. An author's own deletion holds by its tombstone alone.
A leave deletes its account's presences that are dated after it. Only an author's node can publish an edit, so that repeats one which is older than its message.

**Tests.** The two scripts, `…does_not_outlive_its_later_deletion`, `nodes_agree_on_a_members_failed_deletion…` and `a_deletion_holds_however_many_more…`, which all failed before.
Also `a_deletion_and_a_leave_last_as_long…` and `nobody_renews_a_deletion_that_is_padded_or_deletes_nothing`.

**Cost.** By the rule, each deletion is published two or three times more, in batches that members pay for, and nodes hold it for over three retentions instead of two. A tombstone is a row of `rooms.db`.
Each start looks through a room's edits. A repeated edit has a new time, and comes again in `updates`.

**What is left.** A node that reads a flooded log before the messages sheds deletions before they have tombstones (`a_deletion_holds_for_a_newcomer…`). That takes deletions on disk.
An edit still expires first if its author has left, or their node stays off. Messages that were deleted before the upgrade have no tombstones.
