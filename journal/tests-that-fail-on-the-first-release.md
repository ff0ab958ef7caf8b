# Tests that fail on the first release

**Problem.** Each known fault of release 0.1.0 (a06651c) had a fix and a test. But most tests were written against the new code, and do
not compile on the old. A test that was never seen to fail may show nothing.

| option | for | against |
|---|---|---|
| reproduce each fault with the program alone | runs on any release, and tries the fix as a user meets it | cannot play a lying node, or lose a page of the kernel's cache |
| copy each test into the old tree | covers those | each copy needs edits, and is thrown away |

The first became `tools/check/cases`. The second was used for what it cannot reach.

## The result

*Case* names one of `tools/check/cases`, on real processes. *Copied* is a test of the crates, run in the old tree. *Web* is one of `web/test`, run with the old program and client.

| fault | test | on 0.1.0 |
|---|---|---|
| one clock steps 40 days | case `one_clock_steps_40_days` | complete pages lack 200 of 200 |
| three do | case `three_clocks_step_40_days` | all 200 are lost for good |
| one of three stores has a retention of 10 s | case `one_of_three_has_a_short_retention` | its pages lack 200 of 200 |
| one of five | case `one_of_five_has_a_short_retention` | 70 of 200 are on fewer than three disks |
| audits cover only the first minute | case `a_store_discards_after_90_s` | nobody blames it, and 135 of 200 are on fewer than three disks |
| a folder runs twice | cases `a_twin_among_three` and `…_across_partitions` | nothing is logged; 559 of 3,543 complete pages lack a message |
| a cursor's unread messages expire | case `a_cursor_outlives_its_messages` | neither page nor stream says so |
| a clock is an hour ahead for one publish | case `a_clock_is_an_hour_ahead_for_one_publish` | refused 15 s later, on a store and a relay |
| founded with a clock two days ahead | case `a_founders_clock_is_two_days_ahead` | "catching up" 30 s after the restarts |
| another network's folder | case `a_store_starts_on_another_networks_folder` | it runs |
| a disk quota stops expiry | case `a_quota_fails_every_write` | all 4 MB remain, 35 s after they expired |
| a failed sync, then a power cut | copied `a_failed_sync_and_a_later_power_cut_lose_no_saved_value` | redb finds its file corrupted |
| an account that cannot be decoded | copied `a_damaged_account_is_reported_…` | the account is gone |
| a listener's limit, without a gift | case `a_listener_meets_its_limit_without_a_gift` | never told of 22,607 messages, in any of the three protocols |
| a freeloader's stream | case `a_freeloader_listens` | never told of 21,865 |
| a listener's node is cut off | case `a_listeners_node_is_cut_off`; web "a page whose node is cut off is not live" | nothing is said in 30 s |
| a cheat stops signing | case `a_non_signer_publishes` | 8,361 of 9,056 refusals name another cause |
| a cheat goes silent, or pleads overload | copied `a_cheat_that_imitates_slowness_…` | the silent one is told after 20,061 messages, which ends the test |
| a freeloader under overload | case `a_freeloader_publishes_under_overload`; copied `a_freeloader_that_is_cut_off_…` | 8,446 of 8,933 refusals name another cause |
| a creditor among twelve others | `tools.check overload` | 2,521 of the creditor's 4,095 publishes fail |
| a relay withholds a message | copied `a_message_that_a_relay_withholds_…` | a cursor skips it |
| a keeper answers "nothing, and more" | copied `one_keepers_false_answer_…` | the page is empty |
| a sender's order across retries | web "messages typed under a rate limit…" and "throttled publishes…"; copied `publishes_…_keep_their_order` | 0, 2, 4, 3, 1 in the page, and as mixed in both clients |
| a lost answer stays unconfirmed | web "a message whose answer is lost…" | it is never shown as delivered |
| IRC history by timestamp | case `irc_pages_through_a_burst_by_time` | 20 of 30 |

**Not shown.** The second post after a *Retry* that is 10 minutes late. Its test ages a stamp by a mock of a class that the old client lacks, so it fails there for
another reason. The page's test of order after an outage also fails early, at a button that the old page does not have.

## What it found in the new code

| finding | outcome |
|---|---|
| **Both tests of a withholding relay tested nothing.** With 20 stores in four cells a keeper fed the reader, so the filter never hid a message, and the copy passed on 0.1.0 too. With 40 stores it failed there, and the second test failed on the new code, at one seed of three. | The node was mended. Both now assert that something was hidden. |
| A twin among three stores, across partitions, left 570 of 3,934 complete pages stale. | Reads need a majority. 0 of 2,752. |
| A non-signer's users heard `503` for 8,341 of 8,714 refusals, as on 0.1.0. The random run had asked only for one `over_quota`. | Mended, and a verdict now counts the others. |
| Without a gift, a listener heard `over_quota` 490 to 669 messages after its last delivery. | Mended: 0 to 63. |

**Where the cases were wrong.** The one for a founder's clock passed on 0.1.0 at first: it needs kills and three rounds of restarts, not one round of clean stops. A twin that can reach
its original gave no stale page on 0.1.0 at this load, so only the partitions show that. And a freeloader under overload was counted from its first request, when it was still a newcomer that is rightly shed.
