# A repeat with another text is an edit

**First found by** the tester `clients`, a model (N82).

**How it showed.** After a node lost `rooms.db`, Python's `follow` never gave an edit that was made meanwhile.

**Cause.** The node gives such a message once, as it now is. `follow` dropped it by its id.

**Fix.** `follow` remembers a hash of the text that it gave, and moves a repeat that differs to `edited`. Passing on every repeat that says `edited` would have given old edits twice.

**Tests.** `python/tests/test_rooms.py`, and the script `follow_drops_edits_after_rebuilt`.
