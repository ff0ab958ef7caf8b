# Known issues that had no test

**Problem.** Some known issues came from reading, a model or one run. Nothing would show if they were false, mended or worse.

Each of these now has a script, and each proved real. [Paused keepers](keepers-that-slept.md#a-sleep-of-over-five-minutes) and [forgotten use of quotas](user-quotas.md#use-that-a-crash-forgot) were mended.
The tests of the rest are expected to fail. Their fixes were weighed on paper only.

| issue | what its test shows | why it stays |
|---|---|---|
| a stream that begins between two tries | It misses a prompt retry, and gets one after 6 s. | The 5 s in which a keeper gives no new arrival also tell streams a retry from a repeat. |
| a delayed try | It is called void, and is then in history. | A keeper would have to save what it refused, and would then refuse a right retry after its own clock was wrong. |
| a reply after a crash | It stands before its question. | Each such delivery would wait for a sync. Saving without waiting only shortens the gap, and lets any sender cause syncs on other nodes. |
| a first try with no answer | The sender's later message stands first. | [It costs every publish a round trip.](a-reply-before-its-question.md#the-two-that-were-left) |
| a forged date | Only history has the failed publish. | Two homes reached only the liar. To distrust a lone source would repeat all that they copy. |
| heirs that 0.2.0 forgot | A read can miss a message. | The fact is on no disk. |
| a lone observer's lie | The store lists the third store's IP address. | It looks just like a store that has moved in behind the same router. |
| a move with one observer | The old address is still listed after 120 s. | Whoever can silence one store could otherwise move another. |
| four keepers after power cuts; a stop among three | They still refuse after 60 s. | [The first needs a new design](a-tenth-down.md#open). The second guards against a store that has run elsewhere. |
| a revocation | 81 of about 800 requests are refused. | It cannot wait for a rehearsal. |
| a death 0.5 s before a switch | 242 are refused. Other victims and changes gave 0 to 248. | It needs the model of changes extended. |
| a switch at 6 ms of CPU a frame | None is refused before, and 48 of 800 after. At 8 ms, 3 and 481. | Not traced. |
| a crowd on a store that is 800 ms behind | 8 of 19 streams are still late after 30 s. | Moving streams adds work when a network has least to spare. |
| 20 publishes a second, begun on a full line | 442 of 600 are refused. | Nothing tells that load from the queue's cause. |

**Wrong guess: that a forged date was enough.** The cursor still got the message from the forger's own page. It must lie to readers too.
