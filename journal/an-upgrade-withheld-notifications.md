# An upgrade withheld notifications (N60)

**Found by** a tester, a model. A message that was sent during an upgrade from 0.4.0 notified only with the account's next news.

**Cause.** A subscription began idle, and only news woke it. One that the users' log brought after the rooms had been read had missed all of that.

**Wrong guess.** The case was once marked as mended, since other changes had made the log win that race in most runs. Nothing had changed the cause, and it failed again on a busy machine.

**Fix.** A subscription is served as it becomes active, so the order no longer matters.

**Tests.** The case `upgrade_withholds_notifications`. `siblings_death_loses_first_notifications` needs the same wake, and forces the order.
