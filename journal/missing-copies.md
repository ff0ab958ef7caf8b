# Three ways to lose a copy

All were found by reading, the last after it was seen once.

| what happened | cause | fix | test |
|---|---|---|---|
| A store that held a message in one chapter never copied it in another. | A merge matched its log's answers by key alone. | It matches by topic and key. | `a_message_that_is_held_in_one_chapter…` |
| An answer that lacked a damaged record could reach the core before the news of the damage. | The log took its caller for told once any thread had looked. | The event loop keeps that count itself, as it hands each result over. | `no_answer_overtakes_the_news_of_damage` |
| A copy was dated two days early. | Its source's date was capped by this store's own clocks. After a start with a slow wall clock, in a network that began behind, all of those are behind. | A date beyond the cap waits until two fellows have been heard, and their time lifts the cap. | `a_store_that_restarts_with_a_slow_clock…` |

**Cost.** Such a copy, and those behind it, wait for as long as only one fellow can be heard. Trusting the source instead would let it pin every segment.
