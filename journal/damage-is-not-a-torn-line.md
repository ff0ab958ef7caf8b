# Damage at the end of `accounts.db` does not pass for a torn line

**Found by** a tester of the fixes to accounts, a model (`damaged_tail_drops_keys`).

**How it showed.** The last 4 KiB of a large live copy were zeros. After its restore, four users silently got new accounts.

**Cause.** [The fix for torn copies](a-copy-of-the-accounts-is-always-sound.md) dropped a bad last line of any length, since a power cut can leave one.

**Fix.** After each sync, four spare bytes of the header get the length of the lines. A bad line within that length is damage. A file that is shorter opens with a warning, since `tar` takes the size before it reads the header.

**Tests.** `damage_to_synced_changes_is_not_taken_for_a_torn_one`, and the script. `a_torn_last_change…` now takes its header from before the torn write, as a power cut would leave it.

**Cost.** One more write for each line, and no more syncs. The format stays 2.

**What is left.** The number is synced only with the next line, so damage to the very last one goes unnoticed if the power also failed.

**Wrong guess.** That the file's length could mark a confirmed line. A torn write can end at any length.
