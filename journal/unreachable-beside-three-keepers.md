# Unreachable beside three keepers

**Found by** the random trials (seeds 3001485 and 3003268 on e089ff1). With two keepers down a page should be refused as `unconfirmed`, which tells its user that a partial one would do. Two were refused as `unreachable`.

| cause | fix | test in `readers/unsure.rs` |
|---|---|---|
| A dead keeper was voted out during a read's last attempt. The read gave up on the old group, and its three answers were then judged by the new one. | No errand gives up on a group that has changed: it asks the new one. | `a_page_that_meets_the_vote…` |
| A node learned that a topic has chapters from a read that had spent its time waiting for a fourth keeper. The page over chapters did not know why it was late. | It inherits the cause. | `a_first_page_over_chapters_that_has_waited…` |

Neither costs anything. The first script reproduced nothing until one keeper had died later than the other.
