# Fuzzing live cores, and what only reading found

**Problem.** A panic ends a node, and any stranger can send it frames. Decoding is the safe part: postcard
and serde refuse bad bytes. The risk is a frame that decodes, and is wrong for the state that it meets.

**Options.**
- *Random bytes, or a coverage-guided fuzzer on one core* (reasoned about). Nearly every interesting branch needs a
  live request number, a view, a lock or a signature, which such a fuzzer would not find.
- *Replaying a recorded run with changes* (reasoned about). After the first change the numbers no longer fit.
- *A real core whose frames are changed as they leave.* Chosen. It always knows the current numbers, and it
  can lock changed work again, so the keeper goes on to do it. A store, a relay and a stranger do so at once.

Typed changes go through a JSON tree of the frame, so a new field or frame is covered with no new code. A quarter of
changes are made to the bytes.

**Result.** 1,500 seeds of 24 s each found nothing. To learn whether that meant anything, four guards were
taken out in turn: the check of a slot, of a request number, of a cell, and the cap on a fellow's clock. The usual 12
seeds caught each.

**Reading found four faults that it could not.** They need a flood or one steady lie, and random changes give neither.
Each has a test that failed first.

| fault | before | now |
|---|---|---|
| Frames before a hello were counted, 64 to a link. A list of zeros is eight times larger decoded. | One stranger held 240 MB on five links, and a node greets 1,024. | They wait encoded, 128 KiB to a link. |
| Items that wait for an earlier one were counted, 4,096 to a stream. | One store held 217 MB, and could have held 250 MB for each topic. | 8 MiB to a link. |
| A keeper that has just caught up voids the answers asked for before that, its own too. It was then asked again. | One keeper failed reads by always saying so. | The next attempt turns to a spare. |
| A stream's start was believed, however far ahead. | Every later message looked like a replay, even after the liar had gone. | It counts up to 15 minutes ahead. |

The first two have one cause: a named limit on a count looks like a bound, but a peer chooses the size.

**Left open** (reasoned about). Subscribing is free, so a few members that each take their 65,536 streams from one relay can use up
what that relay may take from its keepers. A price for each stream would end that. A keeper that answers every read with an empty page and "there is more" is
believed, and makes pages short.
