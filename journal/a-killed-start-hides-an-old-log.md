# A start that is killed at once hides an older log

**Found by** a tester, a model, that attacked 598de5e7. It is older than that commit, and open.

**How it showed.** Three stores got an older `log/`, and each was killed between its note in memory and its first save. Whole pages then lacked 48 of 96 acknowledged messages.

**Cause,** from reading. The note names a writer that has saved nothing, so the next start sees a restore of the whole folder, and not a log that went back alone.

**What to try.** Let the note name the state that was found until the first save. It was found too late to test that.

**Test.** `killed_start_hides_an_old_log`, which is expected to fail.
