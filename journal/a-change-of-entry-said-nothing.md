# A change of entry did not say whom it left to write (W4, W5)

**Found by** a tester, a model.

**How it showed.** "Stop a spam wave" did nothing against accounts that had joined over an hour before, and showed no error. Choosing `approval` in a flood approved the flooders, and the next try at stopping them got a `400` that named `recent`, which the page lacks. Opening the entry showed all the hidden spam.

**Cause.** Each call did what the manual says, and answered `{}` however far that was from its purpose.

**Fix.** `set_rules` answers with a `warning`. With `recent` it names the 20 busiest writers of that time who may still write. Without, it counts the newcomers that it has approved, or the waiting whom it has let in. The `400` says that nothing was changed, and what to do.

**Tests.** `a_change_of_entry_says_whom_it_leaves_to_write`.

**Cost.** One walk over at most 5,000 messages.

**Not chosen.** To silence whoever writes most would silence honest members too. To have `recent` end approvals takes a new kind of record, which 0.5.0 would not heed.
