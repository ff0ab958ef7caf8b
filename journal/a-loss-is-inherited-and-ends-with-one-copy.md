# A loss on three keepers is inherited, and ends when one has its files back

**Found by** models that tested the fixes for [a loss on three keepers](a-loss-on-three-keepers-is-not-whole.md) and for [a bad sector](a-bad-sector-holds-back-only-its-own-messages.md).

**How it showed.**

- Three keepers lost a segment and refused reads. Two were emptied and refilled from the third, and then served whole pages with a hole.
- One of the three got its files back, and repair copied everything. The other two went on refusing.
- Two emptied stores waited for one unreadable message on the third, and refused publishes and all other topics meanwhile.

**Cause.** The doubt was one flag for a whole store, tied to that store's own count of damage. It could not be passed on, and nothing but that store's own files could end it. An unreadable record could not raise it, so the only safe answer there was to stay unready.

**Fix.** The doubt is a fact about a span: the list of its *losers*, each with a cause (`replica/src/losses.rs`). It is saved, follows the span through changes of group, and is told to whoever catches up. Reads of a topic are refused while three losers affect it.
A store that fails to read a last copy is a loser for that topic alone. A loser that calls itself whole again is merged from in the background, and only then struck out.

| option | verdict |
|---|---|
| Pass the flag on. | Reasoned: groups overlap, so it would spread round the whole ring. |
| Count the fellows that refuse, without names. | Reasoned: once all five have inherited the doubt, they keep each other in it. |
| Believe any one source's list. | Reasoned: one liar could stop the reads of each store that restarts. A loser is taken on its own word or on two others'. One loser's word does only for a known keeper that has not answered. |
| Catch up again when a loser recovers. | Reasoned: that stops publishes, for good if a fellow is dead. |
| Count an unreadable source as one that lost data, however few the losers. | Reasoned: beside a store that was given up, a fault of a few seconds would become a hole. Such a catch-up still waits. |

**Tests.** `sim/tests/keeping/losses.rs`, and the cases `refilled_stores_go_on_refusing` and `bad_sector_stops_refill`.

**Cost.** A source's standing has one more field, which 0.3.0 ignores. A loser on 0.3.0 is never believed to have recovered, so beside one the refusal ends only by another's files or by `give-up`.
A store saves format 6 while it is bereft, which earlier releases take for an empty state. `give-up` on one of exactly three losers now ends the refusal on all.

**Wrong guess.** That a store whose log no longer shows damage has its files back. So it looks, too, when the log was moved away. Only damage that ends while the process runs counts.

**What is left.** Three keepers that are all emptied, with no damage known, serve what they have: starting on an empty folder counts as giving a disk up.
