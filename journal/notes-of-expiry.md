# A note of what has expired

**The problem.** `expired` was a guess from a cursor's age. [Seventeen fixes](expired-in-vain.md) had made the guess finer, and ten tests of a vain or early warning still failed.
Each came with the same argument: keepers hold the same bytes whether or not a message has come and gone. So they now hold more.

**The rule.** For each topic a log saves the latest arrival and the greatest key that have expired. The test by age stays, and notes only cancel it: all keepers but one
must answer, and no note may be later than 13 s before what the cursor covers, or beyond its key unless it is at the end. A false note is then no worse than none.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| When is a note made? | At deletion. Until then a query finds the hidden rows. | At each tick: a sweep of an index twice a second, for a question that is seldom asked. |
| How does a reader get it? | It repeats the round with a flag, once its cursor proves old. | With every page: a second query for each. A round of its own: keepers hide a message at different moments, so another four may not have the note. |
| How does a newcomer? | As the last step of its merge. | With the sources' standings: a message that expires during the merge is then in neither. After it is ready: stores that restart together would wait for each other's answers. |
| Where are floors saved? | With the small values, which are saved in order. So they are on disk before the word that the store is ready. | In the log: that would need a new confirmation from the disk. |
| How many notes? | 1% of the cap, and at most 65,536. | 1% alone: 200 MB in memory at the default cap, written whole for each 64 MB segment. A table on disk would lift this. |
| Which time of a cursor counts? | What its marks cover. | `unread_since`: the gateway adds a stream's silence to it. An error of seconds was harmless beside a retention, and would hide a loss for good beside a note. |

## What each step gained

| step | tests of the ten that pass |
|---|---|
| notes, with one floor for a span | 9 |
| a floor for each of 16 parts of a span | 9, and a cleared cursor outlasts the departure of every keeper |
| hidden rows counted only as far as the log went when the horizon retreated | 10 |

## What went wrong

**One floor for a span was too coarse.** Probes leave decoys at random places, so something has expired in every span, and each catch-up made that count for all its topics.
Sources now send an outline of the span in parts. With 16, a reader that had lost nothing was still warned after all five keepers had left, in 12 of 20 seeds. With 64, and repeats left out, it is in none.
That helps a small network. In a busy one a catch-up still raises the floor to about the horizon, so
cursors that are older than the retention *by then* are warned. Later ones are judged exactly.

**Wrong guess: that this was why `nor_to_the_spans…` failed.** Nor was it the next guess, below. The log counted every row before the furthest horizon that it had ever had, so
that a read and its note agree if the retention grows between them. That took in live copies which came later.

**The second wrong guess was a real bug.** A store worked its retention out only at a tick. One with a short retention that took a span over got the copies first, dropped them as expired, and counted as caught up.
Repair hid that, and the notes showed it. It now reckons whenever its fellows change (`a_store_with_a_short_retention_drops_no_copy…`).

**That bug had a twin, which the test met in 6 of 24 seeds.** The guess was a coarse floor again, but the floor named the topic's exact place: some store had let that very message go.
A store's retention followed its present fellows, so it shrank when the one with the long setting stopped being a fellow, while the log still held their span. A former fellow's setting now counts for as long as it asked.
Which store it was, a leaver or one between two plans, was not traced. The test has nine seeds now, of which four failed before.

**Chapters would have been skipped in silence.** The model has none. Once a chapter and its pointer have gone, the home has lost nothing of its own, and its note would clear the cursor.
So notes go by place on the ring, which a topic shares with its contents, and a pointer's note reaches as far as its chapter can. Every reading of the contents brings that note,
and a book adds the chapters that it has struck. A live stream's home is never cleared while there are chapters, since its warning stands for them all.

## Which older rules could go

Notes only cancel, and do not count while two keepers are down or under a floor. So they replace fewer rules than was hoped.

| rule | result |
|---|---|
| spans that a new store was *spared*, with its own `deleted` horizon and its word of being sure | **Removed**, with all its tests of the network still passing. A new disk among mixed retentions can now warn in vain while two keepers are down. |
| the earliest date of the network (`dawn`) | Kept. Without it, a young network warns a reader among old stamps while two keepers are down. |
| the earliest arrival of a backward page | Kept. Without it, a busy network warns such a reader after any catch-up. |
| readings of the arrival clock | Kept, untried: chapters need them too, and so does the floor of an upgrade. |
| asking a third keeper when two disagree | Kept, untried: a liar can give a false note as well. |
| later cursors for quiet streams | Kept: clients rely on them, and they keep a cursor ahead of the floors. |

`a_reader_among_old_stamps_hears_of_no_expiry_where_notes_do_not_count` fails without the second, and without the third.

**Trials.** 550 fresh seeds of expiry with lost and old disks, power cuts, joins and departures broke no promise. Readers were told of expiry in 49 of them.

## A cursor from a single keeper

Its one mark may be false. A page used to refute it if the other keepers had not come near that time, which stopped working once the time had passed.
Such a cursor now covers nothing, also as an earlier release wrote it, and the refutation is gone. The price is that its reader gets the history before it again.

## The warnings in vain that were left

[Later changes](notes-that-clear-more.md) made all five tests that this page names as failing pass. Its arguments held only for what notes then stored.

Each needs a cursor that is older than the retention, for which "may have expired" is true. Each has a second history that looks the same to the reader, and has lost a message. So no rule removes it without hiding that loss.

| case, with a test that is expected to fail | the history that looks the same | could it be made rarer? |
|---|---|---|
| two keepers are down | They acknowledged a message with a third, which denies it. | Only where one of them is excused. |
| the cursor is from within 13 s of the last message | A liar and a keeper without a mark took it before the cursor, and a third just after. That one is the keeper that does not answer now, or has been refilled. | Perhaps, while all five answer from the same disks: judge each note by its keeper's own mark. Copies that are dated back make that need a model. |
| after a catch-up, or beyond 65,536 notes | The message that raised the floor was this topic's. Topics are free, so no bounded note is exact. | Yes: a catch-up could copy the notes, and not their outline. |

Neither narrowing was built. Both add rules to spare one notice to a reader that has been away for a month.

A larger outline would pass the third test, and mend nothing in a busy span. Copying notes needs a paged question that older stores lack, and a write to the log's notes before the store is ready.

## Live streams that were warned in calm times

On real processes with a retention of 60 s, five runs of five warned from one to five streams that had missed nothing.

**Cause.** A quiet stream's cursor moves only when it checks history, which is due every quarter of a retention. But a node that is strained skipped every check.
And after one read of too few keepers, a stream's checks count as doubts for minutes, and all its node's doubts share a budget of one in 2 s for each family of sources.
The warned cursors that were traced had not been checked for 68 s or more. At 30 days it would take a month of either.

**Fix.** The check that a quarter of the retention calls for is exempt from both. `many_quiet_streams_hear_of_no_expiry…` gave 173 warnings to 300 streams before, and gives none now. Two more real runs had none in vain.

**Wrong guesses.** The floors of a refill, and then a chapter that another reader strikes. About 170 simulated runs of those showed nothing, with 16 streams or fewer and no strain.
The test needs no refill, but only two keepers that are down. Printing each warned cursor's marks on real processes led to that.

### Two early warnings remain

In both, the cursor was last checked a retention ago, within 13 s of a message, so notes cannot clear it.

| case, with a test that is expected to fail | the history that looks the same |
|---|---|
| Two keepers are down for 25 s, and the reader's node is then paused for 42 s of a retention of 60 (`a_stream_hears_of_no_expiry_after_an_outage…`). | The two acknowledged a message with a third as they went, which kept quiet about it. It expired during the pause. |
| A new stream starts from its channel's last reports, which can be seconds old. It is then warned that much early (`a_new_streams_cursor_lasts…`). | A message came after those reports, and had not reached the channel. The stream would have given it. |

The second fits trial seed 9300704, where a cursor was checked up to 3.7 s, its reader had been at the end at 7.7 s, and the warning was 3.5 s early. That seed no longer shows it.
Reading four keepers before each answer to a subscription would shorten this to a round trip, at the price of the sharing that makes subscriptions cheap.
Counting from the subscription would hide the loss in the second column.

## The notes' limits

For each topic, a store keeps an *expiry note*: the greatest key that has expired, and the latest arrival with and without that message. Notes let [an old cursor](../docs/internals/protocol.md#cursors) learn that it has missed nothing.
One that says too much only costs a warning.

So where a store lacks a topic's note, it uses an upper bound for many topics. That happens after damage or an upgrade, and once notes pass 65,536 topics or 1% of `store.max_bytes`.
A catch-up copies its sources' notes into the state file, which holds 65,536 more. After 2 s it takes a bound for the rest.
