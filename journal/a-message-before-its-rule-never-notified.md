# A message that came before its rule never notified

**Found by** a tester, a model.

**How it showed.** After a cut of 5 s, 17 of 24 mentions that followed an approval, a promotion, the end of a timeout or a new channel reached no webhook. With no fault, about 1 in 40 did not.

**Cause.** The message came before the change, so it looked folded, and the subscription's cursor passed it. Only a message that would notify waited for the room's log.

**Fix.** One that would notify but for the records is passed only after a read of the log that began after it came. A log that is 5 s fresh would not do, since the change may be a moment old. One read serves all of a room's messages and subscriptions, and after 30 s it is given up, as other waits of notifications are.

**Tests.** `message_before_its_rule_never_notifies`.

**Cost.** In a wave of spam, one read of the log a second, and notifications wait up to that second.
