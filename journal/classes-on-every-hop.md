# Classes held on only some of the way

**Found by** reading the limits in the documents against the fifth promise.

| how it showed | cause | fix | test |
|---|---|---|---|
| A newcomer's flood got a creditor refused between two relays, or behind the second. | A relay looked for a queue only towards keepers, and the next relay saw only the first one's class. | It looks towards the next relays too, and one bit of the request says that it gives way. | `…the_way_to_the_next_relay_for_a_creditor`, `a_newcomers_flood_does_not_use_up_a_creditors_way_to_the_keepers_at_a_second_relay` |
| A contributor's flood of many topics used up the way for all others. | No topic was hot, and its class was theirs. | The rule that finds one user's burst now finds one neighbour's, whose work gives way too. | `a_contributors_flood_of_many_topics…` |
| On a slow line that was not declared, a debtor got as much as a creditor. | The queue is outside the node. | While a good neighbour has a backlog, low classes have a second window, which any late round trip closes. | `a_slow_line_that_is_not_declared…` |

Nothing estimates the line: a link that does not share it has prompt round trips, and its window opens.

**Cost.** One bit on the wire. While some good neighbour has a backlog, a newcomer whose path has over 3 ms of jitter may get only 12 kB a second, and its frames may wait 100 ms.

**A wrong guess.** One segment in 100 ms looked like a trickle. On loopback a segment is long, and the debtor still had 13 of 40 frames.
