# Each sender has one line in each topic

**Problem.** `sessions`, `Retries`, `Senders` and `Turns` each decided whether a publish was a retry and what it followed, and they disagreed. Model testers found five bugs in plain use:
[two swaps](a-second-connection-passed-a-publish.md), [late messages and refused joiners](a-stamp-is-no-retry.md), and [a key that was sent twice](tries-that-meet-share-an-answer.md).

**Design.** `mesh/src/lines/` takes every publish as it comes, before chapters and bundles. It has a row for each unanswered message, and a note for each try that failed and may have arrived.
`sessions` adds the one fact that only it has: that an earlier try has left, by its tables of keys, numbers and tries. The envelope is made as a publish leaves, so it tells truly how long others have been open.

## What the first design got wrong

It was reasoned on paper. Each row is a counter-example.

| on paper | against it | now |
|---|---|---|
| A row for each message of the last minute | 130,000 publishes a second are 8 million rows. `sessions` already has the repeatable ones. | Rows end with their answers. |
| A stamp older than that memory is a retry | Every message of a client whose clock is a minute slow would cost an inquiry. | Only a stamp from before the start is in doubt, and only for 30 s if the stamps rise. |
| A new message follows the last that has not failed | After 1, a failed 2, 3 and a retry of 2, message 4 must follow two messages. A reader may have had the first try's copy of 2, which does not follow 3. | It names none, as before. |
| One flight at a time, and refusals after 4 s | One stuck publish, or one held retry, would get all of a bot's connections refused. A sender with few publishes under way would get half its rate. | A publish waits at most 2 s and then leaves. A busy sender never waits. |
| Amendments can go | Since busy senders name open predecessors, `messages_behind_a_failed_publish_go…` failed without them. | Kept. |
| So can the renaming of one that waits at the gate | Without it, an overloaded stream was over a minute late in 4 seeds of 8, against 1 (`a_subscriber_goes_live_though…`). | Kept. With it, and with one proof for all that have settled, 2 were. In the one that I traced, a later failure had displaced an amendment that only failed messages had carried. So a line now keeps up to 16, and tells them in turn. |
| A flight is one bundle | `a_node_that_gets_little_acknowledged_sends_small_bundles` failed. | The bundler decides. |

## Who waits

Waiting is not needed for order. It only spares readers the 8 s for a predecessor that fails after it was named.

| rule | result |
|---|---|
| Nobody: `BUSY` at 0 | The simplest, and the fastest to acknowledge. By reading, a sender's last message behind a quick refusal is still 8 s late, and so are joiners. |
| Nagle's: all wait, until eight have gathered | Built first, as 0ab599d0. It made heavy senders bursty, and `a_listener_to_a_busy_topic…` failed. |
| **Only the first seven of a burst wait** | A later message of a busy sender soon tells of the failure. One constant turns it into the first rule. |

Nor does any wait while its node's requests queue. I added that when `slow_machines_recover_within_three_seconds…` gave 18.4 s against its 18, and it then passed.
That shows little. Four seeds gave 16.3 to 18.7 s with the wait, and 16.4 to 18.9 s with none at all, so the test's limit lies within its seeds' spread.
Three other tests of one seed failed by small margins until a wake's work had its former order.

## What a model of readers found

`whichever_copies_come…` draws tries, failures and stamps. It demands that a message follows all earlier ones, whichever of its tries' copies a reader gets.
It failed twice, at seeds 2,320 and 3,342, on a rule that 0.5.0 has too: a retry named an earlier retry, whose first try had followed less. So a retry names another only if nothing came out of turn between their first tries. 500,000 seeds then passed.
My first guess at the first failure was stamps that do not rise. That hole was real by reading, and is closed too, but it was not the cause.

## Left

- A sender's last message behind one that fails after 2 s, or at the end of a long burst, still waits out that one's 8 s.
- The first new message after several retries names none, and costs about a second.
- After a start, stamps from before it that do not rise count as retries, for up to ten minutes.
- A stamped retry from an earlier run counts as new if it comes over 30 s after the start and has the line's greatest key. A new message can then pass an earlier such retry.

## Cost

By count, one of the first seven publishes of a burst takes up to a round trip longer. Later ones with `first_try` or a number no longer wait, as they did.

The machine had three to eight times as much work as cores, so these show no more than that nothing collapsed. They are of a build from before renaming came back.

| | 0.5.0 | the lines |
|---|---|---|
| one sender offers 10,000 a second in one topic, on three cores, in turn: acknowledged | 43%, 50%, 48% | about 63%, 62%, 100% |
| the main job with faults, one run each: acknowledged | 28% | 80% |

The first run with the lines was cut off after 25 s, while it waited for deliveries. Both runs of the main job had their machines 99% busy, and late deliveries.
