# A retry keeps its name and its time

**Found by** testers, both models (`renamed_retry_is_doubled`, `retried_send_gets_earlier_time`).

**How it showed.** A message whose answer was lost was posted twice if its sender was renamed meanwhile. A retry was dated two minutes before its failed first try, after the clock was set back.

**Cause.** A message's id covers its author's name. The time of a try that was not known to be stored was not trusted at all.

**Fix.** A retry is signed with an earlier name if that gives a message which the node has or has lately tried, as it already was for purges. It takes a failed try's time if keepers would accept that now.

**Tests.** Both scripts, which showed their bugs before, and `moderation::a_retry_is_the_same_message_though_its_author_was_renamed` with the one after it.

**Cost.** After a rename, and after each start within a retention of it, the first keyed message in a room waits until its sender's messages are listed.

**What is left.** A failed first try that reaches the node only after its renamed retry is another message, if the node has restarted meanwhile. After a step back of over 15 minutes, nothing tells whether the first time was the wrong one, and keeping it would have the retry refused.
