# A send that took most of a minute is not acknowledged

**Found by** a tester, a model (`paused_send_goes_to_closed_topic`).

**How it showed.** A relay was paused for 75 s during a removal. Its messages went to the old topic, their retries got `200`, and members' `updates` never gave them.

**Cause.** Members read an old topic for the last time a minute after the move. The late acknowledgement counted as stored, so the retry published nothing.

**Fix.** An acknowledgement that comes 30 s past the job's deadline counts as a failure, and the retry goes to the present topic.

**Tests.** `a_message_that_a_pause_has_kept_past_a_move_is_published_again_by_its_retry`, which failed before.

**Cost.** One more publish after such a pause.
