# A second look judged too much

**Found by** a tester, a model, in [the fix](a-choice-has-a-cutoff.md) that had just landed. Among siblings, a join made a message notify that had rightly been passed: one whose edit had added a mention, or whose author was unignored through a sibling of 0.5.0.

**Cause.** Any join or cutoff took the whole cursor back a minute.

**Wrong guess.** I had thought that judging a message twice gives the same answer, once cutoffs record the settings. Edits, names and choices with no cutoff change it too.

**Fix.** The cursor never goes back. A join has only its own room looked at again, and a cutoff only the messages that it concerns and that follow it. On the node that took the choice there are none.

**Tests.** The cases `join_notifies_of_what_was_passed`, also with `--edit`, and `old_siblings_choice_notifies_of_the_past`.
