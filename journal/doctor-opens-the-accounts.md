# `doctor` opens `accounts.db`

**Found by** a tester, a model.

**How it showed.** On a stopped node with half of that file, `doctor` passed. The start then served no room.

**Cause.** It learnt of damage only from a running node.

**Fix.** It reads the file as a start does, and writes nothing. It says nothing of a file that changed meanwhile, or that an earlier release's journal may yet mend.

**Test.** `doctor_passes_damaged_accounts`, which failed before.

**Cost.** `doctor` holds a copy of the file in memory.
