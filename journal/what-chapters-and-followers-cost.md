# What chapters cost a month-old network, and what readers who follow save

**Problem.** After a month the busiest topics have chapters, and no large run had any. And in every workload a page's reader was chosen apart from its topic's subscribers, while in a chat most readers follow their topic.

`harborline-aged.toml` now gives the 1,000 busiest of its 300,000 topics a past of over a chapter's size. In `harborline-followers.toml`, nine reads in ten also come from a subscriber that has read the topic once before.

Each row is one simulated run of 60 s, with `--nodes 320` and eight `--packet-costs` of 40, and without the quiet topics and adversaries:

| | packets a publish | of pages | of subscriptions | page p99 |
|---|---|---|---|---|
| no chapters | 135 | 35.8 | 9.9 | 255 ms |
| chapters | 160 | 48.5 | 14.0 | 515 ms |
| chapters, and followers | 128 | 21.5 | 13.5 | 331 ms |

The second row is too high for a real month. Its chapters are 1 MB, and so last seconds or minutes and not hours. And most of its readers meet a topic for the first time, which takes [three rounds](large-pages.md).
There are two cells at this size, so many reads need no relay. No run had 64.

**The cache.** It dropped a topic two minutes after its last read, though live messages were keeping it current for free. It now keeps such a topic for an hour after the last of those, within the same 8 MiB.
A run of 60 s cannot show what that gains. The third row is what a warm cache gives.

**Not done.** Keeping those pages on disk. It would spare one full page for each followed topic after a restart, and cover the quiet topics, whose pages do not fit in memory.
