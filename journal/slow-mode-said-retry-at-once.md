# Slow mode said to retry at once (N102)

**Found by** a tester, a model.

**How it showed.** `Retry-After: 1` stood beside "wait 3600 s", so clients went on retrying for all their patience.

**Cause.** The refusal had its code's usual pause.

**Fix.** It has the time that is left.

**Tests.** `slow_mode_says_retry_at_once`, and each test in `slow_mode.rs`.

**Cost.** None.
