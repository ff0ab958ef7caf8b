# Which group had a span last

**First found by** the outside check of 4ed7657.

**How it showed.** Two faults, one unsafe and one stuck.

- One keeper was cut off while guests joined, took messages and were revoked. The group came back with its old epoch, that keeper still said that it had been ready in it, and the others skipped the guests. Up to 10 of 10 messages were on no listed store.
- A store that returned after a vote named its old groups. Their other keepers had handed over or died, so healthy groups waited for good.

**Cause.** The order of groups was worked out from today's directory: a digest of nearby departures, and a list of the stores that had departed. Both can be undone, by a listing that returns or is replaced.

| option | verdict |
|---|---|
| digest every departure | Reasoned: each departure would pause every group of the network, and a replaced listing still leaves no trace. |
| digest all places within the next eight operators | Reasoned: exact only if no record is ever undone, and no help to the returning store. |
| make a number part of the epoch | Reasoned: any one store could then stop a ready group, by naming a higher one. |
| **a number that a catch-up has its sources save** | Chosen. It is the first phase of Paxos, on the question that already fences. |

[An earlier note](when-a-store-may-answer.md#which-earlier-keepers-to-ask) turned a counter down for its second round. Starting it from the directory's age spares that round where stores have the same directory.

A group is skipped only if a store that has not lost data was ready at a higher number, all over their common span. A departed store is believed only if a live one remembers that group: believing none left a turnover trial stuck. The old shortcut remains where a majority has stayed in the epoch since. The list of departures is gone.

**Tests.** `a_group_that_comes_back…`, `a_store_that_joins_and_leaves_again…` and `a_store_that_returns…` in the simulator's `regrouping` tests.

**Cost.** One more round trip and save in a catch-up whose sources entered the epoch under different directories. The replica's saved state has a third format. Older ones are numbered by the age of the directory beside them.

## One store could run the numbers up

A store believed another's number up to 2³² beyond its own, at each question. One that named a huge number thus raised its fellows without end, and they theirs at the next change of group.
A newcomer had to climb after them, a step in each round trip, and was not ready for as long. Each answer of the liar also made those of the honest sources too old to count.

The limit now goes by the arrival clock, which fellows share and a newcomer takes at once. After its first second, a catch-up lets sources raise its number only every 2 s.
`a_store_that_names_an_endless_generation_stops_no_change_of_group` shows it.
