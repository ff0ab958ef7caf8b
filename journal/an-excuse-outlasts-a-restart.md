# An excuse outlasts a restart (K50), and an excused keeper ends no group

**Found by** [the simulation of a tenth down](a-tenth-down.md). The second bug was found by a model, while it argued the fix of the first.

**How it showed.** A, B and C lose power in turn, and A and B return. With D and E that makes four running keepers, and they waited for C.

**Cause.** A and B may be on old disks, so a message on A, B and C could be missing. But A had been excused, so there is no such message. D and E dropped that knowledge as soon as A began a new life.

**Fix.** They keep an excuse through the very next life. A keeper is *idle* if its disk is still in doubt, and every whole source says that its present life directly follows its excuse. Two whole sources then do, if four keepers have answered.
Three fellows save any return, so one of the two would know of an earlier one. And a keeper proves nothing while its disk is in doubt.

## The hole that the old rule had

A is excused, and returns to B and C while D and E are cut off. Its proofs do not count. But a store joins, A, B and C end the group, and the new group acknowledges a message.
B and C then go back to old disks, and meet D and E. Those four do without A, know of no new group, and serve a whole page without the message. The new rule would have allowed the same with A and B.

So a keeper whose proofs do not count in a group does not count towards ending it either. Sources say whom they have fenced in the span, and which of their own rounds three fellows have saved.

## The model

`python3 journal/models/excuses.py` tries every history of one message and one excused keeper, followed by two old disks and one absence. It has no liar and no twin.

| rules | states with a hole |
|---|---|
| as before | 6 of 936 |
| an excuse outlasts a restart | 6 of 936 |
| a fenced keeper ends no group | 0 of 786 |
| **both** | 0 of 786 |
| both, on the word of one whole source | 12 |
| both, through any number of restarts | 12 |

An idle keeper that lies can hide a message beside an old disk and an absent keeper. It [could do that before](a-liar-beside-a-lost-disk.md#what-is-left), by calling itself whole.

**Tests.** In `sim/tests/keeping/fences.rs`: `four_keepers_serve_though…`, `an_excuse_ends_with_any_return…` and `a_keeper_that_is_excused_does_not_help_to_end_its_group`. Without the second rule the last finds both holes, in one of its four seeds.

**Cost.** A standing has two more fields, which 0.3.0 ignores, so the hole stays beside that release. Three keepers of which one was fenced already refused publishes. A vote or a join used to end that, and now only a fourth keeper or `give-up` does. After such a change they refuse partial pages too.

**Wrong guess.** That this needed rounds for each span. A keeper's doubt about its disk is already kept by span.

**What is left.** The four still wait if the excused keeper has lost power twice, or if neither of the two in doubt, nor the absent one, had been excused.
