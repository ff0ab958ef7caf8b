# Dead keepers slow no other streams

**Found by** a model, testing [the pace of mending](mending-keeps-to-a-pace.md), which had caused it.

**How it showed.** Ten seconds after the three homes of one topic had died, about 120 of 200 subscriptions to sound keepers were refused.

**Cause.** A start that timed out counted as shed. One such, in a tick with no success, dropped the node's pace to two starts a second, and nothing raised it quickly again.

**Fix.** A timeout counts as shed only if its link has a backlog. One overloaded store could have done the same by its refusals, so two more things changed.
A start that succeeds at once, on links with no backlog, earns two turns. And a stream that keeps failing no longer spends the turns of new ones.

**Tests.** `dead_topic_refuses_other_streams`.

**Cost.** Timeouts at a slow store behind a sound relay do not slow the pace. Its refusals do.

**Left.** A subscription that is still in line after 8 s of a true overload is told that its keepers cannot be reached.
