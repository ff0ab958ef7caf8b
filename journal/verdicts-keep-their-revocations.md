# A room saves the invited nodes that its verdicts rest on (N12)

**Found by** the testers *operator* and *chat*, models. A revoked node's messages showed for good after a prompt restart, or on an old data folder.

**Cause.** `rooms.db` saves whether each message is shown. A start took those verdicts to follow from what it loaded, but revocations come from the directory.

**Fix.** Each room saves which nodes counted as invited, in the transaction that has the verdicts. A start reviews the messages of those that differ.

**Test.** `a_start_goes_by_the_blocks_and_revocations_of_its_day`, and the case `revoked_nodes_messages_return` in both modes.

**Cost.** A file from 0.3.0 has no such row, so its first start reviews every message once. Doing so at each start would need no row, but decodes them all.
