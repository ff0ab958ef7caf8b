# A removal that was overruled hides no keys

**Found by** a tester, a model (`leave_of_one_once_removed_loses_history`, `…_locks_room`, `unbanned_member_locks_room`).

**How it showed.** With no fault, a private room refused newcomers, or showed them no history. A removal by such a newcomer then voided acknowledged messages for all.

**Cause.** The room had last been moved by somebody who was once removed, and was back. Newcomers took no old keys on his word once he had left, or while the lifting of his ban lay under one of those keys.

**Fix.** One is in good standing while one has a grant that nobody else has ended.

**Tests.** `a_newcomer_gets_the_old_keys_from_one_who_was_once_put_out`, which failed before, and the scripts.

**Cost.** None. Nodes of 3d626c98 keep the bug.
