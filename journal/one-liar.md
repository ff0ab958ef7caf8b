# No one keeper's word hides a message

**Problem.** A cursor trusted each keeper twice. A root could leave a message out and move a stream's cursor past it. And a late message was dropped if any one
keeper said that the reader had had it. Both were found by reading. `sim::Lie` now tells six kinds of lie, and one trial in eight has a store that tells one.

## Who may say "the reader has had it"

Two keepers may, since one is honest. That alone is sound, but a message is often known to have been read by one keeper only: it was in flight when a page
was read, or the root has sent it and no home has reported yet.

| option | |
|---|---|
| two keepers, and repeat the rest | reasoned: every resume repeats the last message, and up to 10 s; every poll of a busy topic repeats some |
| send a message only once two homes have it | reasoned: a further hop and two packets for each publish |
| list such messages in the cursor | reasoned: exact, but hundreds of bytes on each event of a busy topic |
| one keeper's word, if another dates the message seconds before the marks | reasoned: no repeats when a home fails, but unsound for a publish that stalls |
| **a salted sum of them in the cursor** | Eight bytes. The next page finds the messages that one keeper vouches for, and drops them only if they add up. A lie costs repeats. |

A sum matches only as a whole, and three things spoiled it in calm times.

| cause | cure |
|---|---|
| A page's first round listed only some of them. | The round is read again, as bare keys, up to 2,048. |
| A spare that had been slow once was not asked, so one more message had one voucher. 14 came again. | It is asked, and a sum also matches all but one. |
| Polls and reports each waited 4 s for company. At 300 messages a second that left 2,400 unconfirmed. | A busy topic is polled at once. |

**The price.** When only one marked home is left, the last 13 s come again. Two homes that fail in turn under a backlog of 4,000 late messages repeat all 4,000, where
they repeated none.

## Which keepers are enough

**Wrong guess: that three of five meet a write in the liar alone only after real failures.** With 2% to 5% loss and no other fault, 8 of the first 120 trials with a liar had five stores or more and gave a page with a hole. A hedged write takes
one spare and a hedged read the other. Any four keepers are safe, but cost each page a third more. The three homes are safe unless two of them missed the write. So a read takes the
homes, or else tries twice for a fourth keeper. That left 3 of 200, and 1 of 300 once pages of the first 5 s after such a write were excused.

That left a write whose only home is the liar, which was less rare than that. Since large stores take new places, which leaves homes catching up, 11 of 10,000 trials show it despite the excuse. Asking four keepers for every page was then tried, as one line in
`is_thin`. It failed four simulator tests: a resume repeated a message, late messages were read in 3.7 s instead of 2, a listener heard of its limit too late, and a full home's test miscounted.
Asking four only for pages that go backwards failed three, two of them of chapters, and one of the eleven seeds still failed. The others may have passed only because their draws had shifted.
Neither was kept, and the failures were not traced. Four keepers was the cure in the end: see `reading-four-keepers.md`.

A stream had the same hole with no loss at all: a root could pass on the spares' reports, which are true and empty, and keep back the home's. Its cursor now covers only what
the three homes or four keepers have reported. So all four fellows are witnesses. The polls are as many as before, and a root's death leaves two marked homes.

## Lies that only slow a reader

| lie | what it did | now |
|---|---|---|
| "I have just caught up", from the root | Each batch failed to join up, and set off a read that waited 2 s for the root. | A stream follows a keeper's reports without a mark, until the others have covered their start. |
| the same, beside a keeper that was late | The false answer closed the job, and the late keeper was waited for until the deadline. | It is asked again. |
| "my mark is zero" | 3,000 messages took 57 s, since each lap listed them all again. | The read is made without it: 1.7 s. |

**That opened a hole of its own.** A message that only the root had when its feed opened counts as gone by. A resumed stream read only its marked keepers, then followed the root without a mark, and heard of the message only with the
next one. A sweep now reads every home that feeds it.

The churn workload then showed an older one. A stream that changed source needed no read if three marked keepers' reports joined up. But a spare that had become the root had sent two messages since those
reports. It now reads whenever a keeper's report starts after theirs end.

## IRC

A `msgid` cannot hold a cursor, so `CHATHISTORY AFTER` missed late messages. The keepers know when the named message arrived, and those arrivals serve as marks, for one more round.
Nobody vouches for anything there: the client saw one keeper's order, and we do not know whose.

## A listener's hard limit

A `gift = 0` listener heard `over_quota` up to 749 messages after its last one. It had not crossed the limit for most of that time: it was throttled, and told so. In one trace at 200 messages a second, it
paused for 1.5 s, crossed the limit 0.5 s later with a large read, and heard 1.2 s after that, since a page that had skipped something hid the refusal. Small pages alone made it worse: a new root listed 13 s
of the topic 20 keys at a time, and nothing came for 8 s. A throttled stream now pauses for 0.5 s, reads 50 messages at a time from its marked keepers, and is given the refusal. The worst of 24 seeds is 243.
