# Imports are listed too

**Found by** a model tester. A thief imported an account of his own in place of his victim's, and read her later rooms. After the remedy `user list` showed nothing.

**Cause.** Only resets and exports were shown.

**Fix.** The list gives each user's last import, from the date that its record has, so those under 0.5.0 show too.

**Test.** `thiefs_import_is_not_listed`.
