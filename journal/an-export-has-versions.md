# An export has versions

Found by the tester `chat`, a model (N33). An import took back a rename and an ignore that the old node, being cut off, had not published.

**Cause.** `export` emptied `versions`, so every entry of the backup outranked it.

**Fix.** It keeps them, without the times of their copies, so the new node publishes all of it. Those of notification levels go at the end, which 0.3.0 does not read.
Nothing in an older export says which side is newer. There the backup still holds, and `import` answers with a `warning`.

**Test.** `an_export_outranks_the_older_entries_of_its_backup`, in `rooms/tests/rooms/copies.rs`.

**Wrong guess.** At first all versions stayed in their field. A real 0.3.0 then refused the export of any account that had set a level. The test in `rooms/src/account.rs` guards that.

**Cost.** An export grows by 35 to 55 characters for each room or person that the account has or once had on its lists.
