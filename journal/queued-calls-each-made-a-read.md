# Queued calls each made their own read

**Found by** a tester, a model, who was asked to break the fix.

**How it showed.** A bot reacted to 150 deleted messages on one WebSocket, and its next send was answered after 15.7 s. It had taken 0.7 s.

**Cause.** In [our queue](an-accounts-calls-queue-behind-a-read.md) only the read before a `403` counted for the calls behind it. The wrong guess was that missing messages are rare.

**Fix.** Every read counts for the calls that had queued when it began. If it has failed, those that need it get its error at once.

**Tests.** `calls_on_deleted_messages_hold_a_send`.

**Cost.** None.
