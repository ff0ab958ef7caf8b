# A flood sheds only its own records

**Found by** the tester `guards`, a model (N5, `shed_revives_deleted`). With only a public link and 76 MB of renames, a user brought back others' deleted messages and hid standing ones, on every node.

**Cause.** Past 64 MiB of records that need no right, a room dropped all of those that one node had brought. They included its other users' deletions, and the lists of messages that removals let stay.

**Fix.** Those lists are never shed. Deletions have a bound of their own, so no other record displaces one. Within the heaviest node, only the heaviest authors lose theirs.
A record counts for the node where its author is present, so a flooder gains nothing by carrying others' records first.

**Cost.** A flooded room can hold 128 MiB of such records, and not 64.

**What is left.** Memory bounds deletions, at about 170,000 single ones in two retentions. Past that the heaviest authors' go. To aim that at somebody takes so many accounts on their own node
that each has deleted less than they have, or a victim whose presence has expired. To end it, a deletion would have to be kept on disk with its message.

**Test.** `bounds::a_flood_brings_back_no_deleted_message_and_takes_none_that_a_removal_let_stay`.
