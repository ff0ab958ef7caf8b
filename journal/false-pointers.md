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

**Tried: a budget.** Each keeper took at most 24 open pointers of a topic, from publishes and from repair. That test then passed. But a liar need ask nobody: with 130 on its own disk the topic was refused as before, since
a reader takes one keeper's word for a pointer (`open_chapters_that_a_keeper_writes_on_its_own_disk_leave_a_topic_readable`). Each restart also let a fellow copy 24 more. And a keeper that declines a copy may decline the last honest one of a true pointer, which
hides acknowledged messages. It was undone.

A cap needs each pointer signed by three keepers, who count them on their disks. Readers would have to know who was a keeper a month ago, and the unsigned pointers of earlier releases must still count.

## Two more words that were taken as fact

Both come from reading the code.

- **A pointer's `closed`** lets readers skip a chapter once the home's clock has passed its closing time. If the chapter's own clock lagged by seconds, a publish could still be acknowledged there.
  A writer now also goes home once its own reading of the home's clock has passed that time. Without that, a cursor misses the message in `a_writer_that_hears_that_the_home_is_past_a_chapters_end_goes_home`.

  The liar could also step the home's clock, while neither the writer nor the chapter's keepers could hear of it. A late message was then acknowledged in a chapter that a new cursor had
  left (`a_false_word_that_a_chapter_has_closed_hides_nothing_after_a_step_of_the_clock`). A writer now counts on a chapter for a bounded time after it last heard the home: twice the lease, and 8 s.
  The word counts once two keepers of the home have passed the closing time, and each either has seen no step for that long, or would have passed it without its recent steps.

  **Cost.** An answer about the contents is about 12 bytes longer. After a step, as at a cold start, readers ask the chapters that it closed themselves, for up to that time.

  **Rejected.** Ignoring `closed` failed three tests of `chapters/outages.rs` with no liar: while two keepers of the home were down, streams gave old messages, and a cursor grew to 7,910 characters.
  A writer that asks the home after each proof, or within a fixed minute, would send every occasional writer there. Signed clocks of the chapter's keepers cannot be checked once those have changed.
- **A keeper's load** could have each of its chapters left after 4 s. Bytes now take two keepers' word, and one limit counts down to a sixteenth of the next (`one_keeper_cannot_say_that_a_chapter_is_full_and_a_small_one_is_heeded`).

Once reads took four keepers, the planner also counted a spare's room in choosing a place. On a network that was four fifths full, up to 2% of publishes then met a full home. It counts the first three again.

## A second look at the open chapters

Nothing was built, since each of these failed on paper.

| option | why not |
|---|---|
| raise the limits, and name no empty chapter in a cursor | An open chapter can take a message at any moment, so each page must read each. The liar writes more. |
| readers and writers use only the first few, in some fixed order | A writer may have used one before the liar wrote those that come ahead of it. |
| readers ask who holds a pointer, as writers do | Fellows take the liar's pointers as they take any, and a true one is held only as copies once its keepers have changed. |

## Built: read only the first that came

A page that met too many open chapters asked all five keepers when each pointer had come. It kept the first 32 by the second keeper's word, those from a publish before those from repair.
Both open tests then passed. It was not kept, for two reasons that scripts showed:

- Once the other four keepers had had new disks in turn, a true pointer was held only as copies. 130 false ones then came ahead of it, and a complete page lacked 195 of 200 acknowledged messages. A refusal is better than that.
- 17,000 pointers to closed chapters, on the liar's own disk, still had the topic refused. No choice among pointers helps while a reader must first list them all.

Ranking by date alone might mend the first, and was not tried. The second needs pointers that a keeper cannot make alone, which is a new format.

## Modelled: four holders, and three that lack it

Writers need four holders of a pointer, a keeper takes 24 open ones from each author, and readers ignore one that three keepers lack. A lack counts only once that keeper has copied the pointers.
That leaves open what a keeper copies. [A model](models/pointers.py) tries every order of events for four honest keepers, a liar, three pointers and a cap of one, with one refill at a time.

| a keeper copies a pointer | a used chapter can be hidden | readers follow |
|---|---|---|
| on one fellow's word | no | all three; by reasoning, any number, since the liar's own disk is enough |
| on one or two words, up to the cap | **yes** | two |
| on two words, though a refill has not heard one fellow | **yes** | all three |
| on two words, and a lack counts only after all fellows were heard | no | all three; by reasoning, four caps, and one more for each refill |

Only the last is both safe and bounded: 96 pointers, and 24 more for each refill while they stay open. Two refills would pass the limit of 128, and a refill beside a dead fellow leaves its lacks uncounted.
Three pointers are too few for the model to show that bound. It has no rollback, no pointer of an earlier release, and no flood of closed chapters.

**Not built.** It needs a rule of its own for pointers in repair, and a saved word that a keeper has copied them from all its fellows.

## A further look

Nothing was built. Each of these failed on paper.

| option | why not |
|---|---|
| readers follow only so many open pointers of each author | A pointer is not signed. On its own disk a liar can name an honest author, and so push that one's true pointers out. |
| sign new pointers, and limit only those | Unsigned ones must count while 0.3.0 plans or its chapters last, and a liar can write those. |
| a reader that meets too many ignores what one keeper alone lists | Repair gives the liar's pointers to the homes within minutes. |

Every safe rule needs writers to use only the chapters that the new readers follow. A relay on 0.3.0 writes in any chapter whose pointer three keepers hold, and the directory does not say whether such a relay is left.
Its acknowledged messages would be hidden. So the modelled design cannot be rolled out one node at a time, unless a chapter's keepers also refuse such writes.
