# Whoever is counted is inspected

**First found by** the outside check of 4ed7657.

**How it showed.** A home that discarded, and said that a topic of another span crowded it, left about 90 of 100 messages with two copies for 12 hours, unblamed.
Honest stores were convicted in three ways: six records with equal sums, a home's made-up lead, and a refill of over 20 minutes.

| cause | fix | test in `sim/tests/audits.rs` |
|---|---|---|
| Repair and audits each had a rule for who is a home, and the two differed. | One rule, `is_acting_home`, so a spare that stands in and a home that is not ready are challenged too. | `a_store_that_discards_is_replaced…`, `a_spare_that_stands_in…`, `a_home_that_is_never_ready…` |
| Spares got a lead only about a home that told the *sender* that it held everything. | A lead goes out whenever fewer than three show the message. | `…tells_only_the_homes_that_it_is_full` |
| Audits assumed that a comparison finds every difference, but a sender can choose a bucket's sum. | Whoever gets a lead fetches that message, apart from any comparison. | `six_records…` |
| A spare challenged with a record that nobody held. | It fetches the record, so that the homes can fetch it in turn, and drops the case if it cannot. | `one_homes_made_up_record…` |
| Origins took a refilling home's misses for discards. | Until it has compared everything, its answer to a fetch says that it is incomplete. Fellows still bound that time. | `a_store_that_refills…` |
| One entry can be stored with or without an envelope, and the two hashed differently. Found by reading. | The hash leaves the envelope out. | `an_envelope_makes_no_difference…`, a unit test |

**Cost.** A spare convicts 40 s later than before. While a home is down, each draw costs a few more challenges.

**Not chosen.** Hashing each id before it is summed: by reasoning, a sum of 128 bits can still be matched with some thousand records, and every index would have to be rebuilt.

**Equal sums** still hid a difference until a draw found it, which in a large log is never. Each ten-minute comparison now takes a stretch of 65,536 rows again, and sums their hashes under a salt that only
the asker could know. A small span is covered each time, and one of ten million messages in a day. That reads 4 MiB of index at each keeper, and a summary's question has one more field.
A catch-up still goes by plain sums, since it would have to read every index. The test is `records_with_equal_sums_are_copied_all_the_same`.

**Left open.** A store that discards, and fetches from a fellow whatever it is asked for, passes. `…though_it_fetches_whatever_it_is_asked_for` shows it, and is expected to fail.
So does one that says it is full, and lists in comparisons what it no longer holds.
A test once seemed to show that such a store is replaced. But the spare believes its lists, and copies only what is drawn: after two hours, 3 seeds of 8 still had one to three of 100 messages short, and a large log would never be through.
Its fellows would have to find that it lists a message which it cannot show, since an honest full store lacks messages too.

| remedy, all by reasoning | why not |
|---|---|
| Convict a home that keeps needing leads. | It can fetch before it answers. And a sender who hides copies from the plain sums could then have honest homes convicted again. |
| Have fellows report who fetches what was just challenged. | Any member can fetch it with an ordinary read, through another key. |
| Time the answer. | A fetch from a nearby fellow is quicker than a busy disk. |

Such a store sends the very frames that an honest one does. Only copies that differ for each keeper, and are slow to make from another's, would tell them apart. That would slow every publish.
