# Pages that brought their reader nowhere

**Found by** the outside check of 4ed7657.

Three faults held a forward reader in one place, and nothing checked that a page made progress. Now a page with `more`, no message and unmoved keys is refused.

| how it showed | cause | fix | test |
|---|---|---|---|
| Empty pages with `more`, for ever, before a message of 60 KB | A page that had listed keys fetched the records with its first budget, 46 KB. Nothing fitted, so it scanned again. | A fetch that brings nothing for want of room is repeated with room for any record. | `a_cursor_gets_past_a_large_message`, `each_cursor_of_a_stream_leads_on_though_some_messages_are_large` |
| Five junk records of 60 KB aborted every node that read the topic forwards | They counted as bytes but not as messages, so a stretch had room for no message, and its budget of zero was a divisor. | The usual size is at most one record's, and a stretch has room for at least one. | `more_junk_than_fits_one_answer_does_not_stop_its_reader` |
| A keeper that always said "I have caught up since this lap began" made the same 200 messages come for ever | Each lap was broken, so none covered more, and each listed the repaired copies again. | Once its marks are 13 s beyond what they cover, a reader goes on without that keeper. | `a_cursor_comes_to_an_end_beside_a_keeper_that_always_says_it_is_renewed` |

**Wrong guess.** Leaving such a keeper out at its first word made a resume of 3,000 messages take 7.4 s, where 6 are allowed: its replacement first lists 13 s of the topic.

If no other keeper can take the liar's place, the page is refused until one can, and a partial page goes on without it.
