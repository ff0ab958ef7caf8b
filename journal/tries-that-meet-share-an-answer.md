# A key that was sent twice at once came 9 s late

**Found by** a model tester (`key_sent_twice_is_late`).

**Cause.** The second try said that an earlier message was under way, which was the message itself. A reader that got that copy first waited out its deadline.

**Fix.** A try that finds its message in [the line](one-line-for-each-sender.md) is not sent, and gets the same answer.

**The first fix left 2 of 100 a second late.** By reading, the second try can reach the core before the first, and then says that it is a retry, so the next message named none. The line now takes it for a first try if it has had no such key, and no earlier run can have.

**Tests.** The case, `tries_that_meet…` and `a_retry_that_overtakes_its_first_try…`.

**Cost.** The second try fails with the first, though it had time left.
