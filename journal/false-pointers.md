# One keeper's false pointers

**First found by** the outside check of 4ed7657.

**How it showed.** 130 pointers from one keeper, even a spare, made a topic unreadable, and it stayed so after they had expired.

| pointers | now |
|---|---|
| with a lease that no writer accepts | Ignored past a year. A bound that went by the retention would hide real chapters once that is shortened. |
| to chapters that have closed empty | A node reads each once, sixteen at a time, and strikes it from its book. |
| that never close, and have expired | A book that overflows is begun anew after 15 s. |
| well formed and open | **Not fixed.** Over 128 still have the topic refused (`one_keepers_open_chapters_leave_a_topic_readable`). |

The tests are in `chapters/pointers.rs`.

**Why keepers do not simply refuse them.** A liar writes to its own disk, and repair spreads what it finds there. A cap needs each pointer signed, a budget for each author in publishes and in repair, and
readers that leave out a keeper whose own list is too long. Unsigned pointers that are stored must still count.

## Two more words that were taken as fact

Both come from reading the code. Neither was reproduced on a network.

- **A pointer's `closed`** lets readers skip a chapter once the home's clock has passed its closing time. If the chapter's own clock lagged by seconds, a publish could still be acknowledged there.
  A writer now also goes home once its own reading of the home's clock has passed that time. That has no test, and does not cover a step of the clock that the writer has yet to hear of.
- **A keeper's load** could have each of its chapters left after 4 s. Bytes now take two keepers' word, and one limit counts down to a sixteenth of the next (`one_keeper_cannot_say_that_a_chapter_is_full_and_a_small_one_is_heeded`).

Once reads took four keepers, the planner also counted a spare's room in choosing a place. On a network that was four fifths full, up to 2% of publishes then met a full home. It counts the first three again.
