# The cursor of an incomplete page skipped messages

**Found by** the outside check of 4ed7657.

**How it showed.** A reader polled with `partial=true` while the three stores that held a message were paused. Every later page said `complete`, and the message never came.

**Cause.** Whoever answered became the cursor's marks. Marks stand for a whole quorum: a keeper without one is read only from 13 s before them.

**Fix.** Such a cursor covers no more than the one before it (`Cursor::doubted`). If that one was at the end of history, this is enough, since all that was unread arrived later.
In a backlog it is not: the page passes keys that arrived long ago. So the cursor also keeps the key where sure reading ended, and the first round that enough keepers answer goes back there.
The `newer` cursor of an incomplete page that was read backwards goes back to the start of that page.

| option | why not |
|---|---|
| give the same cursor back | a reader that follows `more` would never get past the first page |
| cover nothing at all | the next whole page would list the topic's entire history as late |

While the marks cover nothing new, each lap lists the copies that repair has dated back. Incomplete pages leave those out, or they would never end.

**Tests.** `readers::partial` in the simulator.

**Cost.** What incomplete pages gave from a backlog comes again. Such a cursor is 32 characters longer. Earlier cursors are read as before.

## A first cursor from a liar alone

**Found by** a sweep of fresh trial seeds (9009019). A partial page of the latest messages reached one keeper, whose mark lay a year ahead. The next page read every keeper from there, and skipped what had come meanwhile with an earlier key.

**Cause.** Such a cursor has no earlier one that could bound it.

**Fix.** A cursor with a single mark covers nothing, if that lies 13 s beyond the clocks of all other keepers that answer (`a_cursor_from_a_liar_alone…`). **Cost.** Its reader then gets the topic's whole history again.

**What is left.** A false mark that has passed by the next page looks like a true one (`so_does_one_whose_false_mark_has_passed…`). Believing no single mark would give the whole history again after every page from one honest keeper.
The reader's wall clock is no bound, since the arrival clock may lead it by any time.
