# IRC's `AFTER` is slowed by repeats on a fast topic with chapters

**Found by** the outside check of 0db368a. The case held at e089ff1, so a fix since has caused it.

**How it shows.** 5,000 messages of 20 kB are published on 14 stores, two of which lose power three times. In 240 s, paging with `AFTER` gave 7,755 repeats and 12 `LATE_MESSAGES` warnings, and had 400 messages still to go. `BEFORE` took 56 s.

**Not traced,** and it has no test. The lead is [the fix for messages that come round by a spare](a-message-that-came-round-by-a-spare.md). Since then only homes count in judging whether the named message's keepers are intact,
so copies count as late more often. That fix stays meanwhile, since it ended silent holes, and these are repeats with a warning.
