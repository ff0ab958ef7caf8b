# Two timely copies did not show that readers had met a message

**Found by** a script on nine real stores. Two were cut off, their users' publishes failed, and they were voted out while the chapters closed.
After the heal, cursors skipped 22 of the 44 failed publishes that came into history.

**Wrong guess: that repair dated the copies back.** A chapter's keeper does not look at such a copy, so that would have explained it. But the
simulator shows the same loss with the origin alive, which looks for its own strays whatever repair does.

**Cause.** Whoever looks for a stray asks the chapter's keepers when it came. Two arrivals before the closing time ended the search, since a chapter's end is read from all keepers but one.
That holds only of the keepers at the time of the read. The two that had the message in time were then out of the group, and were back in it when they were asked.

| option | verdict |
|---|---|
| a keeper says since when it has been ready without a break | Reasoned: every restart would void its word, and an answer grows. |
| **three timely arrivals end the search** | Chosen. Every change of group brings along what three keepers hold, as it does an acknowledged message. |

**Tests.** Both in `chapters/outages/voted_out.rs`, with and without the origin, failed in all four seeds.

**Cost.** A failed publish that exactly two keepers had in time is now carried home, so a cursor may get it twice.
