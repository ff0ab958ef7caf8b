# Catching up with a topic that keeps growing

**Problem.** A subscriber that was behind read one page each round trip or two, and dropped its held live messages at 4,096. A resumed stream read
pages of 200, in up to four rounds each: on real machines 150 to 300 messages a second, so on a topic of 265 a second its lag grew to 253 s.

| option | |
|---|---|
| give live messages at once, and fill the gap beside them | reasoned: out of order, and the memory of what was given would have two fronts |
| answers of several MiB | reasoned: one frame would hold up a link, and one loss all of it |
| a page, then up to 16 stretches beyond it at once | simulated at 15,000/s and 2% loss: 4,500 messages in 0.3 s, so it only kept pace |
| **also, keep the first page's marks to the end** | the gap is finite, needs no more first pages, and held messages do the rest. It caught up within that test's 3 s |

The stretches' starts are guessed from the density of the last page, and overlap by a fifth. They are joined for as long as they do overlap, so a wrong guess
wastes bytes and leaves no hole. They ask the same keepers as of the same marks, which makes them one long page to the cursor.

**Wrong guess: that the rate was the trouble.** The first wide reads chased the head of the topic, reading again what was already held.

The outside check, at 1,500 publishes a second with a partition, a kill and a pause, then saw no delivery later than 16 s.

**What is left.** Messages that are really late are still read 500 in three rounds. A subscriber that holds over 16 MiB of live messages starts again, so far above
15,000 a second it can stay behind.
