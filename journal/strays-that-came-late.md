# A failed publish that a slow spare handed over reached no cursor

**Found by** a sweep of fresh trial seeds (9300213). A spare alone kept the publish, and named it to the homes, but took 12 s to answer their fetch. The copy was dated back, and cursors never gave it.

**Cause.** A fetch of strays hears no jury. It relied on being so prompt that its copies arrive as new.

**Fix.** A stray that is over 10 s old when it comes is not stored. The home compares everything within 10 s instead.

**Rejected: calling it new.** Most strays were acknowledged, so every backlog of repair would bring repeats.

**Test.** `a_cursor_gets_a_failed_publish_that_the_homes_fetch_late_from_a_spare`. **Cost.** Beside a spare that slow, one batch is fetched twice, and the home has it 10 s later.

**Since then,** [settled copies](settled-copies.md) have replaced this rule.
