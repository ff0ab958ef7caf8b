# A stream said `live` while a chapter was out of its reach

**Found by** the outside check.

**How it showed.** It cut a ring in two for 400 s. Streams said `live` while acknowledged messages of a chapter on the far side were held back for 204 to 237 s.

| cause | fix |
|---|---|
| A closed chapter is read with partial pages, and any answer counted as being live. One or two keepers on the near side gave one, and lacked what the other three had taken. | An answer from fewer than three keepers is an interruption. |
| Only a read that had failed was told of, and a sweep only after three. Each may take 10 s to fail, or wait for its turn. | A stream that has waited 5 s for one page, or for one of its legs to start, says that it is interrupted. A routine check does so only if live messages wait behind it. |
| With two keepers down no page is wide, and a topic of thousands a second outran a resumed stream in silence. A tester of the clients found that. | A stream says so once it has read incomplete pages for 5 s with more to come. Such pages are now wide too, if three keepers answer (`a_resumed_stream_of_a_busy_topic_catches_up…`). The first try found nothing, since it took an incomplete page's marks for those of a broken lap. |

**Tests.** `a_stream_that_is_long_behind_while_two_keepers_are_down_says_so`, `a_stream_stays_interrupted_while_most_keepers_of_a_closed_chapter_are_cut_off`, `a_stream_whose_backlog_waits_for_a_chapter_says_so` and
`a_stream_whose_node_loses_most_packets_has_a_large_message_soon_or_says_so`.

**Wrong guess: that timing the pages of the whole topic would do.** A partial page ends without a chapter that does not answer, and the leg that goes back for it then waited in silence.

**Cost.** A stream on a slow line or a saturated node says `interrupted` and `live` more often.
