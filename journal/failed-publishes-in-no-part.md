# Work that failed or stored nothing was in no user's part

**Found by** testers of the fixes to quotas and of the clients, and the requests by reading the code.

| how it showed | cause | fix | test |
|---|---|---|---|
| In an outage, one user's failed publishes used up the operator's allowance, and locked the others out. | They stayed with the keepers in reach, and the gateway gave each back. | The core says of a failed try whether it has left, and whether a keeper has proven it or left it unanswered. Such a message counts once. | `publishes_that_fail_in_an_outage…`, `a_failed_publish_is_reported_as_kept…`, `retries_of_a_message_that_a_keeper_holds…` |
| Failed tries, repeats, empty pages and subscriptions could spend the node's own traffic. | Only new messages counted there. | Each user has a meter for them. | `failed_publishes_that_no_keeper_holds_count_in_the_nodes_traffic_if_they_were_sent`, `one_users_empty_pages…` |
| A publish whose key could not be saved stayed in the quota, once for each retry after the eighth. | Only the core's refusals were given back. | All are. After a timeout the first try stays, since it may yet leave. | `a_publish_whose_key_cannot_be_saved…` |
| Such a user was told that they had published their part, though it might be 0 B. | One text served all limits. | That for the node's traffic names retries and other requests. | `a_user_whose_retries_took_the_traffic…` |

**Cost.** A publish that meets only silence counts, though it may have reached nobody. Each day in `usage.json` has a fourth figure, which older files lack.
A request's traffic is an estimate: a page over many chapters takes more.

**A wrong guess.** A write that reaches the disk after its request has timed out was thought to go uncharged. Its record of who pays outlives the request, and a write that is refused
for waiting is never begun. `a_write_that_reaches_the_disk_long_after_its_refusal_is_charged` shows it.
