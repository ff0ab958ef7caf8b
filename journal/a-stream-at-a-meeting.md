# A stream misses what voted-out stores acknowledged apart

**Found by** a change of timing alone, in the simulator. It has not been shown with real processes.

**How it shows.** Three restored stores acknowledge messages apart, are voted out, and then meet the rest. In 8 of 560 seeds, a stream that was open among the rest never gets some of them. A cursor from the same moment does.

**What is known.** In the one case that was looked at, all five missed topics had one group, and a returning store was its third home. All five keepers held the messages in the end.
The streams said `interrupted`, for catching up, and then `live`. They still lacked the messages 25 minutes later, so their marks had passed the copies' arrivals.

**Not mended,** and no fix has been tried. The lead is that the returning home holds the message under its old arrival, so that a copy from it is dated back, or it vouches that the stream has had it.

**Test.** `streams_do_so_however_the_meeting_falls` is expected to fail. Its seeds replay only until the core changes, so script the case first.
