# Finding what a keeper lacks

**Problem.** Keepers must find a few missing messages among millions: in seconds at a restart, and all the time for
almost nothing. Spares hold a small and different subset, and writes are always in flight.

| option | verdict |
|---|---|
| follow each fellow's log from a saved position | Reasoned only. Positions are void after a lost disk, and every id crosses every link. |
| invertible Bloom tables, or similar sketches | Reasoned only. They pay by the size of the difference, which between a home and a spare is everything. |
| a Merkle tree over ids | Reasoned only. New writes dirty every branch, and spans split. |
| count and sum of ids by time of sending, at three widths | Chosen. Old buckets rarely change, and the log keeps the sums of sealed segments. |

Listed entries are looked up in our own index. Listing our side too would cost as much as the home holds, to check
a spare's few. A restart with 2.2 million messages took 36,000 lookups and 0.2 s of CPU in the log, and
exchanged 4.8 MB; with nothing on the spares, 22 queries and 0.7 MB.

One merge serves catch-up and repair. It works on all sources together, because "three others hold it" and
"fewest copies first" both need their answers side by side. A source that fails is dropped, and what the
others gave still counts.

## Wrong guesses

All measured in the crate's tests: simulated time, 40 ms round trips, 2% loss.

- **"Homes agree, so comparing them is free."** With 2% of publishes sent to three keepers at random, each home lacks
  a few messages in every bucket, so every bucket was listed whole: 43 KB/s a store at 2,000 publishes/s on 12 stores.
  But what a home lacks is on a spare. Homes now collect from the spares after 4 s and compare with one another only
  after 12 s: 3.5 KB/s.
- **"Finer buckets are always better."** An empty disk was not refilled with 50,000 messages in 10 s. Buckets of 4 ms
  held three messages each, and were joined into one list only if they had the same holders, so each cost a round
  trip. Joining them whenever no source is left out, and splitting only above 8,192 entries, gave 3.6 s, of which 3 s
  is the compulsory wait.
- **"A full pass may as well run to the present."** It copied writes that were in flight. It now does so only when a
  keeper is missing or a spare stands in.
- **"Ask every source again at each heartbeat."** While 15 stores joined three at once, the profile was led by working
  out whom to ask. A source is now asked again only if its status in that epoch has changed.

A spare that stands in skips what three others hold, while a home does not. If homes skipped too they would never
agree; if spares did not, three full homes would fill both spares with fourth and fifth copies.

## The steps

Homes compare a count and a sum of ids for each 72 minutes, then for each 4 s and 4 ms where those differ.
