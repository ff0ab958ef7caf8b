# A forward cursor skips acknowledged retries as a partition heals

**Found by** the outside check of 0db368a, with stock nodes.

**How it shows.** Nine stores have chapters of 64 kB and a retention of 60 s, and their halves are cut for 22 s. Keyed publishes fail in the cut, and are acknowledged just after the heal.
In 2 of 6 such runs, one reader that followed `newer` never got one or six of them, and heard no `expired`. History, streams and other readers had them. Five runs with the default retention were clean.

**Not traced,** and it has no test. It is not known whether earlier commits do the same. Both times the reader was refused during the cut, then got a full page of three whose cursor had lost a chapter's part, and then read to the end.
The skipped messages were stamped in the cut, and arrived within a second of that last page.
