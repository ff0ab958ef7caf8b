# A large store outran its gossip

**Found by** a model that tested the core (`growing_store_outruns_gossip`).

**How it showed.** With no fault, a store of 1 TB among ones of 20 GB was unready for up to a minute at a time, and requests were refused.

**Cause.** Nodes took 16 replacements of one record, and then one a minute. A store may take its 32 places one by one, and goes by its own record at once. Ballots and endorsements met the same limit at the 17th vote.

**Fix.** A record that is a list has as many more replacements as it has entries: 48 in all for an offer or an endorsement, and 112 for a ballot or a complaint, whose entries can be taken back and made again. With 80, the test of votes failed at its 29th store.
Fellows also heeded only 32 plans of one store at once, and would have let the later changes go unrehearsed. They now heed 128. That was found by reading, and has no test.

Having the author wait for the others' pace was only reasoned about. It would help beside 0.3.0 too, but the author forgets its count at a restart, and the largest store would take a quarter of an hour longer to fill evenly.

**Tests.** The script, `the_largest_store_takes_its_places_one_by_one…` and `a_store_that_votes_against_many_fellows…`.

**Cost.** A member's first burst of rebuilt directories is three to seven times as long. The lasting rate is the same. A node on 0.3.0 still lags.

## The other caps, by reading

| cap | with 32 places |
|---|---|
| 32 votes in a ballot | The oldest makes way. One that has carried lives on in endorsements, and any other is cast again each minute. |
| 256 endorsed evictions | The nearest count. Beyond that a dead store can be listed again, and is voted out anew. 0.3.0 refuses more pages. |
| 64 groups of heirs | A large store can pass it. The rest [count as forgotten](heirs.md), which is safe. 0.3.0 refuses a longer farewell. |
| 8 moves before a complaint | Growth is no move. |
| 8 plans at once | Further votes take turns. |
| 2,048 spans in a beat, 512 words of relief, 512 halts | Such a store has up to about 256 spans, unless the network has five operators or fewer. Words of relief take turns, and halts go only into health. |
