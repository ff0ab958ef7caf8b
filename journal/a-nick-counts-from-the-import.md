# A nick counts from the import

**Found by** repeating the new tests on busy cores.

**How it showed.** `the_nick_of_an_account_that_has_moved_counts_only_in_later_messages` failed in 3 of 13 runs. A message that was sent just after `import` had returned never mentioned its user.

**Cause.** A nick's [range](a-name-counts-for-a-time.md) began only once the node had read the account's backup. On a node that is cut off, that is as late as the heal.

**Fix.** It begins at the import, and is saved with it.

**Tests.** `a_nick_counts_from_the_import_though_the_backup_is_read_later` forces the race with a partition, and fails without the fix.

**Cost.** One more row is written at an import.

**Wrong guesses.** None.
