# Pages of a megabyte take over a second

**Found by** the outside check of 4ed7657. **Not fixed** (`a_page_over_chapters_takes_a_second_at_most`).

The test reads 80 pages of 50 messages of 20 kB, at 40 ms and 2% loss, in the simulator.

| | median | slowest | over 1 s |
|---|---|---|---|
| as it is | 820 ms | 1,950 ms | 25 |
| tried: the three nearest chapters are read in full at once | 790 ms | 1,380 ms | 13 |
| the same topic without chapters | 710 ms | 1,440 ms | 14 |

So no way of joining chapters can pass it. A megabyte takes at least five rounds, one after the other, since a keeper's answer holds 256 KiB, and each can lose a packet.
The rounds would have to overlap, for all pages. The attempt was undone, as it fetches up to three pages for one, and readers pay for them.

A second look sought a needless wait, and found none. With no loss the slowest of the same pages takes 880 ms, so what passes the second is packets that are sent again.
