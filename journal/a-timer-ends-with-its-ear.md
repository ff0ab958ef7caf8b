# A timer ends with its ear

**Found by** `frames`, a model (N116).

**How it showed.** With one store dead, a stranger that asked for tips and withdrew made another store's memory grow without bound.

**Cause.** An ear that lacks an informant sets a timer. The timer outlived the ear, and only 4,096 were taken away in a second.

**Fix.** An ear knows its one timer, and removes it as it goes. The tick asserts that there are no more timers than ears. An earlier timer now also replaces a later one, so a lost link no longer waits behind a retry.

Channels and feeds also leave timers behind, but all that are due are taken at once, so they hold only a few seconds of [what may be asked](passed-on-for-a-stranger.md).

**Test.** `requests_for_tips_that_are_withdrawn_leave_nothing_behind`. It uses a member, whose budget would not hide the leak.
