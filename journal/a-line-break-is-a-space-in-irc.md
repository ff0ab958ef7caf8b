# A line break in a description is a space in IRC

**Found by** a tester, a model (`irc_description_runs_together`). A description of two lines was shown as `seedstools`.

**Cause and fix.** Control characters were dropped from a line's text. A line break or a tab now becomes a space.

**Test.** `the_lines_of_a_text_do_not_run_together`.
