# A joiner takes its siblings' push key

**Found by** a model tester. `sibling add` of a node that had once made a key for Web Push replaced the siblings' key in half of all pairs, to which their users' browsers are bound.

**Cause.** The joiner's records become part of the log, and the higher version of a setting holds.

**Fix.** A joiner whose key differs writes the siblings' again, with a version above both.

**Test.** `joiner_replaces_the_push_key`.
