# Two trial seeds that still fail

**Found by** the last sweep of fresh seeds. Their traces were read, their causes were not traced, and no fix was tried. Each has a test that replays it and is expected to fail, so a change to the core's timing can make it pass with the bug still there.

| seed | what the trace shows |
|---|---|
| 9504761 | Three nodes had had clocks that were 15,000 days slow, and one of them stored a publish under such a date. A store that had just joined, with a right clock, copied it with that date, so it counted as expired there. Three seconds later it took a copy with the right one. Three other stores held it rightly by then. Commit 1d39ab1 does the same. |
| 9506203 | A publish reached one keeper of a chapter, and its node never answered. Two keepers copied it 4 s later, one of them a liar. History has it, and one stream never gave it. It was not run on earlier commits, so it may be new. |
