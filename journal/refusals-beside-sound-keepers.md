# Requests that were refused beside enough sound keepers

**First found by** the fault trials, in about one seed of a hundred. One such refusal had been excused, which [a review](tests-that-were-loosened.md) undid.

| how it showed | cause | fix |
|---|---|---|
| `RelayBusy` or `Unsettled` after one try, beside a relay whose disk hung | That relay's word stood for all five keepers. With the budget for retries spent, it counted as overload. | A node that is not strained tries three more ways first. |
| the same for a partial page, which then lacked a whole chapter | the same | the same |
| every kind of read, beside one dead keeper and one slow one | A read that could not have four asked nobody. Each such refusal strained the gate, which then shed the rest. | The three are asked, and a read that had them strains no gate. |
| `Unconfirmed` after 4 s, as a keeper died during a regrouping | The fourth keeper was up and nearly ready, and got no more time than a dead one. | One that is catching up is awaited until the deadline. |
| `Unreachable` after 8 s, for a page over chapters | Each question about late messages waited a second for a dead keeper. And a node's first page read the whole home, only to begin again with the chapters. | Such a question gets a try and a detour. The first answer that names chapters ends the first reading. |
| `Unreachable` where three keepers had answered | A page that spent its time on several fourth keepers named no cause. In a known outage, one late answer made three pass for two. | Both now say `Unconfirmed`, which sends a client to the partial page. |

**Tests.** `readers::hindered`, and the last two of `readers::unsure`.

**Cost.** Beside a dead keeper and one that copies for minutes, a page is refused after 8 s and not 4. Where all relays are busy, a node's first refusals come up to 2 s later.
A reader may get repeats that a keeper could have spared it by returning within a second.

**A wrong guess.** Seed 315 looked like a publish that was refused in vain. It was a retry under a wrong time beside a liar, and only all keepers together can say that none has such a message.
The trials now owe it an answer only while all are sound and honest.

A relay's word that all five keepers are overloaded also ended a request after one try. While nothing bears that word out, it now counts as the relay's own busyness does (`relays_that_call_all_keepers_overloaded_for_a_moment_fail_no_publish`).

That showed once in 3,000 seeds, as did [a retry under a wrong time in a changing group](a-wild-retry-in-a-changing-group.md).

## The last one in 2,000

Five such seeds still replayed, each for another cause.

| seed | cause | fix and test |
|---|---|---|
| 4007916: `CatchingUp` for 8 s beside one slow store | A merge waited up to 20 s at each step for a source that it could do without. So one slow keeper held up a whole change of group. | A keeper that alone has held it up for 1 s, and 1 ms for each message that may be lacking, is dropped if the rest are enough. `a_keeper_that_becomes_slow…` |
| 4011228: `RelayBusy` with two keepers out | The last detour's word was taken for the cause, though three keepers had answered. | It is `Unconfirmed`. `a_page_that_three_keepers_have_answered…` |
| 4010455: two changes of group | With no budget, the pauses between tries doubled, and passed over the moments when the keepers were ready. | While keepers regroup, an unstrained node tries each second. `pages_are_served_soon_after…` |
| 6000771: a backlog beside two absent keepers | No chapter could be seen to close, so a page read some twenty empty ones in turn. | After 3 s with no message it reads 16 at once. (Doing so with messages in hand made a partial page run out of time.) `a_page_gets_through_many_empty_chapters…` |
| 4007531: a liar beside a dead store among four | Every page needs the liar, which may as well keep silent. No fix is possible. | The trial gives the dead store up, as it does for two dead ones. |

**Rejected: dropping a slow source after a fixed time.** A spare needs three homes' word to copy nothing, and a home's first digest of a large log can take seconds.

**Cost.** A catch-up that drops a keeper may copy up to a thousand messages a second of waiting that it had no need of. A request that meets a regrouping makes up to three tries more.

## A partial page that waited for what it could do without

**Found by** a sweep of 1,800 fresh seeds at 1d39ab1. Seed 8001301 refused a partial page over chapters after 8 s, beside three sound keepers.

**Cause.** A second keeper died while the page was read. Each round then waited up to 2 s for a keeper that would keep its lap whole, tried two detours for a fourth, or asked the dead one about a late message.
Every such wait was short, but they added up, and each part began with a whole 8 s of its own.

**Fix.** A part knows the deadline of its page. Once half of that time is gone, a partial page waits only for a majority.

**Test.** `a_partial_page_over_chapters_comes_in_time…`, and the seed.

**Cost.** A partial page that takes over 4 s is likelier to be incomplete, or to repeat a late message.

## A partial page that needed a liar for its majority

**Found by** another sweep (seed 9100283). Two keepers were still copying, and a third said "nothing, but there is more". The page left it out twice, had no majority either time, and was refused as `Invalid`.

**Fix.** A partial page then drops that answer, and is made of the others' (`one_keepers_false_answer_stops_no_partial_page_while_two_other_keepers_are_down`). It costs nothing.
