# A page of a megabyte takes two rounds

**Found by** the outside check of 4ed7657. Such pages took up to 2 s (`a_page_over_chapters_takes_a_second_at_most`).

The test reads 80 pages of 50 messages of 20 kB, at 40 ms and 2% loss, in the simulator.

| | median | slowest | over 1 s |
|---|---|---|---|
| as it was | 820 ms | 1,950 ms | 25 |
| tried: the three nearest chapters are read in full at once | 790 ms | 1,380 ms | 13 |
| the same topic without chapters | 710 ms | 1,440 ms | 14 |

So no way of joining chapters can pass it. A megabyte takes at least five rounds, one after the other, since a keeper's answer holds 256 KiB, and each can lose a packet.
The rounds would have to overlap, for all pages. The attempt was undone, as it fetches up to three pages for one, and readers pay for them.

A second look sought a needless wait, and found none. With no loss the slowest of the same pages takes 880 ms, so what passes the second is packets that are sent again.

## Keys first

The rounds could not overlap because each began where the last had ended, and keepers cut their lists of keys where the records would have been cut.

1. **Slices.** A reader now asks them to list the whole page. It then fetches the records that did not fit in up to five requests at once, each from one keeper.
   That also makes the second round of an ordinary page with one long message a request to one keeper, where it was a scan by four.
2. **Reading ahead.** A chapter's keys show whether the page goes on in the next, which is then read while the first's records are still coming. Unlike the attempt above, it is read only if it is needed.

The same test with 16 seeds, so 1,280 pages a row:

| | median | p99 | slowest | over 1 s |
|---|---|---|---|---|
| before | 750 ms | 1,500 ms | 1,710 ms | 238 |
| slices | 450 ms | 960 ms | 1,180 ms | 9 |
| **and reading ahead** | 360 ms | 840 ms | 1,280 ms | 2 |

On real processes (`slow_chapter_pages`, one run of a debug build on a busy machine) the slowest of 60 pages took 0.76 s.

Only a reader that says so gets the longer lists. An older one would fetch one answer's worth and then scan again, which is twice the rounds.
Slices go together only after a quick round, so a slow line still takes one answer at a time. A keeper that fails a slice, or cuts it short without need, is doubted, and the page goes on in the old way.

**Not done.** A node's first page of a topic with chapters still takes three rounds: the home, the contents, and the chapter. It cannot be one, since only the home knows where the chapter is.
It could be two if the home's answer named its open chapters. Later pages take one, or two if a chapter has begun since.

## The sizes of answers

A relayed answer of over 2 KiB is signed by its keeper, and a shorter one has a MAC. An answer has at most 256 KiB of records, and a page about 4 MiB.
Keepers list a page's keys beyond the records that fit, and the origin fetches up to five further answers at once. So a megabyte takes two round trips.

A node caches 8 MiB of recent pages, so that keepers need not send those records again. Live messages keep a followed topic's page current. The keepers' lists still decide what a page holds, so the cache cannot make it stale.
