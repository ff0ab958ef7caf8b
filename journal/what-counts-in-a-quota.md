# What counts in a quota

**Found by** the outside check of 4ed7657.

**A read quota of 1 MB gave 475 MB.** Listeners shared the cost of a live message, and 500 subscriptions of one user were 500 listeners. Sharing among users in place of
subscriptions would leave the same hole in any crowded topic. So the quota now counts each copy that is sent, and only the part of the node's allowance is shared, since the node fetched the
message once. A day in `usage.json` has a third figure for that, and old files read as zero. The first try still checked the quota as a message was written: the user was charged 5 MB for one message, and got none of it.
So the check is made where the charge is. Test: `a_read_quota_caps_what_is_sent_however_many_subscriptions_share_it`.

**Each retry counted again,** if the acknowledgement was lost. The node now counts the tries of each message with a key or a stamp for 10 to 20 minutes, and charges the first. Free retries without end would let
one user spend the node's traffic, so tries after the eighth count in full. It costs up to 24 MB on a node that has 1,500 such publishes a second, and a restart forgets the counts.
Test: `a_retry_does_not_count_again_unless_it_goes_on_and_on`.
