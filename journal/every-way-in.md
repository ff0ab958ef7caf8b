# Timing every way in

**Problem.** IRC, `/v1/updates` and most of the text WebSocket had never been timed, and a hot topic with chapters served 1,600 pages a second at 40 ms, against 5,100 without.

## The hot topic

Such a page reads the contents, the home and a chapter, each from four keepers. Every reader asked all that again.

| option | |
|---|---|
| Keep a page for some milliseconds, or join a read that is under way. | On paper. It could lack a message that was acknowledged before the request. |
| Share only the reading of the contents. | On paper. It saves a third. |
| **With four equal reads under way, gather for the next, for 10 ms at most.** | Chosen. Each user still has a turn, and the page counts in their quota. |

The bench offered 5,000 latest pages and 100 publishes a second to one topic with chapters, nearly all through one node. There were eight stores at 40 ms, all on three busy cores, and every page was checked.

| in turn | pages served of 30,219 | the nodes' CPU-seconds | p99 ms |
|---|---|---|---|
| before | 5,758, 5,855, 4,775 | 10.1, 10.5, 9.1 | refused |
| shared | all | 4.3, 4.6, 4.3 | 110, 111, 118 |

Only latest pages are shared, so paging back through chapters costs what it did.

## All interfaces

`cargo bench -p ledgerpost` at commit 366f7b2b, with three stores and the clients on three busy cores. Each cell is the nodes' CPU in µs for one operation, from a single run of 3 s.
Pages are of 16 topics, so some are shared.

| | 16 B | 256 B | 16 KiB |
|---|---|---|---|
| publish, binary WebSocket | 20 | 24 | 231 |
| text WebSocket | 18 | 27 | 271 |
| Rust client | 25 | 32 | 226 |
| IRC, 16 at a time | 103 | 103 | |
| HTTP | 108 | 108 | 312 |
| HTTP with a key | 130 | 129 | 344 |
| command line, one at a time | 1,309 | 1,088 | 1,323 |
| delivery to 100, binary | 1.5 | 1.6 | 14 |
| text | 1.9 | 2.1 | 15 |
| server-sent events | 1.5 | 1.7 | 12 |
| IRC | 1.5 | 1.6 | |
| page of 50, binary | 106 | 115 | 2,444 |
| text | 162 | 189 | 5,215 |
| `/v1/updates` | 182 | 230 | 2,199 |
| HTTP | 218 | 238 | 3,539 |
| IRC | 436 | 484 | |
| command line | 1,078 | 1,049 | 3,697 |
| eight stores at 40 ms: one topic's page, without and with chapters | | 28, 52 | 3,148, 6,719 |
| a delivery there | | 2.9, 3.1 | 18, 19 |

The row for 9,000 clients failed, since one user may hold only half of a node's connections. It now has 8,000, and was not run again. The TypeScript client was not timed.

## Floors, by arithmetic

- Waking a connection and writing to it [takes 12 to 14 µs](what-a-user-costs.md). HTTP also reads once for each request, so its floor is about 25 µs above the WebSocket's. It is 85 above, most likely because its batches are smaller.
- Deliveries come 20 at a time, so their write is 0.7 µs and their share of the publish 0.3, against 1.6.
- A large page is 0.8 MB, which is sealed and opened on a link, hashed, decrypted and copied several times. Six passes at 3 GB/s are 1.6 ms, against 2.4. The text WebSocket encodes it three times, to learn its length without holding it.
- A megabyte at 40 ms could take two round trips, one to list it and one to fetch its parts side by side. It takes [five rounds or more](large-pages.md).

**Not mended,** in the order of their gaps: the megabyte's rounds, IRC's pages, and large pages as text.
