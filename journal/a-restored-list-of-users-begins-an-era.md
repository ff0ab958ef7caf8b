# A restored list of users begins a new era

**Found by** a model, by reading the fix for a lost `users.json`.

**How it showed.** An older backup lacked Eve. She was added again and revoked. With the newer backup, her first token worked at once.

**Cause.** The data folder vouched for every backup of its era, though revoking her had named only her second token.

**Fix.** Any file that the node did not write begins an era, as a missing one does.

**Cost.** A second restore of a backup from before the first needs `user confirm`.

**Test.** `nor_does_one_who_was_added_to_an_older_backup_return_with_the_newer`.
