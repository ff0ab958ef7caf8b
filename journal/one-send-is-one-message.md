# One send is one message

## The problem

A post's id covers its node, its author's name and purges, and the client's count of failovers. In 0.5.0 [siblings guessed each other's ids](a-retry-through-a-sibling.md), and deleted all but the highest.
Model testers broke that five ways: by [a rename](a-retry-under-another-name.md), [a purge](a-retry-that-undid-a-purge.md), [an edit of the deleted try](merged-tries-lost-their-edits.md), [two tabs on one node](two-tabs-and-a-discarded-message.md), and [a restart](a-later-rule-refused-a-retry.md).
Each guess that could be added left another out. The fact was missing: nothing said that two posts are one send.

## The design

The **send** is a hash of the author, the content, the label, and the first seven bytes of the salt. Every reader computes it, and `rooms.db` has it as an indexed column, which outlasts erasure.

- Of the tries that stand, a node shows the highest by the salt's last byte, then by node. That is the order of 0.5.0.
- One row leads. It has the position, the number, the edits, the reactions and the thread, whichever try those name. A better try takes all of that over.
- A deletion names the send beside the ids. A node that has a try, even a void one, signs that one again and answers with it.

No record has a new form. `twins.rs` and its job are gone, as are the lists of an account's earlier headings.

## The options

All but the last were judged on paper.

| option | verdict |
|---|---|
| The send is the message's id in the API | The only one in which no id ever changes. But 0.5.0 shows other ids for the same messages, and each upgrade of a node would change those that it has shown. |
| All siblings sign for one node, and publish repeats | One id even for readers of 0.5.0. But a rename still needs merging, and revoking that node would hide what the others have sent. |
| Each node keeps the try that it had first | Nothing is ever replaced. But nodes differ for good, and clients that move drop repeats by id. |
| The failovers leave the salt, and the lowest id is shown | The plan as it was handed over. A late first try would then take the place of the acknowledged one half of the time, and a sibling of 0.5.0 would no longer find our retries. |
| The failovers stay in the salt's last byte, which the send leaves out | Chosen. The acknowledged try is nearly always the highest, and the posts are those of 0.5.0, byte for byte. In 0.5.0 the count could carry into the seventh byte, so a sender looks under that stem too. |
| An index on the salt alone, which needs no column | It survives erasure by itself. But a bot with one constant key would cost the square of its messages. The simulator's own people have one. |

Two unkeyed messages of one author with one text collide once in 2^56.

## What clients see of a replacement

The new try takes the old one's number, so a cursor from before gets one message, in order, and nothing notifies twice. The old row gets a new number, which tells of the change.

| option | verdict |
|---|---|
| a new list in `updates` | A client of 0.5.0 would keep the old id, and miss its edits. |
| the old id is `deleted`, and the message comes again with `replaces` | Chosen. It is what 0.5.0 documents, and a program can tell that it is no news. The page renames its row, the Python client gives it as an edit, and IRC and `room tail` say nothing. |

## The doubts of the plan

**The counter-example holds.** A try that lay on one store, was purged, and was lost before any sibling read it, does not void its retry. A purge would have to name every send that it takes.
`a_retry_stands_if_its_first_try_was_purged_and_lost…` records that choice.

**0.5.0 does not call the longer deletion padded.** It allows 256 bytes for one known message. With the send, a deletion has 131, or 147 under a grant, and 16 more for each other try. This is counted, not run.

## Wrong guesses

- **A try that is never shown needs no telling.** Seed 20 of the new trials: a node that had lost `rooms.db` read both tries of a deleted message, and told of one id. Its client had the other. Now every try that stays hidden is told as `deleted`.
  The outside check then found the same with two tries that a sibling read in one batch: three followers had 1 of 4,859 messages twice.
- **Seed 15 is a retry that came during a join.** A member who came back was given an old message again, without `rebuilt`. Reading the join's code showed a real fault: it took any copy in its second read for news. Now a post is news only if all its copies are.
  But the seed still failed. The retry lay in a newer topic, was read first, and so placed the message past the earlier stay. Saying `rebuilt` by the first try's time mended that symptom.
  Then seed 20 showed the same cause put another author's messages out of order, once the trials' excuse for private rooms was gone. Now history moves a message when an earlier copy of it comes.
- **A reply may name the try that leads.** Then a retry of that reply has another content. It names the id that its client gave.
- **The send can stay beside an erased text.** With the salt it would confirm a guess at that text, so erasing now clears the salt's stem.

## What it costs

- Each message costs a hash, a look in one more index, and an entry there. Each keyed send costs two looks. The first start after the upgrade writes every message's row once.
- A reader of 0.5.0 shows both tries if two cross and all siblings are upgraded, until it is upgraded too. Its deletions hide only the id that they name.
- An account that anybody has tried to purge or remove reads before each keyed send, on a node with siblings.
- An edit or a reaction names one try. If that try failed, was seen live, and was then lost with its store, nodes that never had it cannot place the edit.
- The doubles that 0.5.0 has left under two names are merged at the upgrade if they have one stem. The edits that it erased with a replaced try are gone.

## Tests

`rooms-sim`'s `tries.rs` crosses two tries in both orders. Its trial `a_message_that_is_sent_through_two_nodes…` does so under faults and renames. `tools/check/siblings.py` now renames, edits, reacts, purges and sends from two tabs. `siblings_upgrade_amid_retries` upgrades two siblings and a reader.
