# Rooms on a node that has grown

**The problem.** [Rooms](fast-rooms.md) slowed from run to run on one folder, a start went from 7 to 36 s, and 100,000 users seemed to need five minutes.
The targets are 5,000 messages a second in rooms of ten and 1,000 in rooms of 100, at a delivery p99 of 120 ms. **All are still missed,** rooms of 100 narrowly.

## What grew

The profiles are of `workloads/rooms.toml` on four busy Xeon cores, with 12,000 and then 130,000 messages in `rooms.db`.

| | 12,000 | 130,000 | why |
|---|---|---|---|
| a start, s | 9 | 32 to 35 | see below |
| a message on the rooms' thread, µs | 480 | 584 | Seven indexes begin with the room. At first rooms share pages, which stay cached. Later each has its own. |
| kB written for it | 39 | 76 | The same. It ends once each room has its own pages, and only the trees' depth grows on. |

- **Half of the start's growth was the load's own.** To see that a user's rooms were read, it asked for updates from cursor 0, and so fetched up to 500 messages each. With a resume in its place, the same build took 19 s. All figures below use that.
- **The rest was counting mentions.** A user's first counts made a full-text query for each room, which seeks each alias in each segment: about 150 µs, and half of the thread's time during a start.
- Each start also read every edit and reaction, to find those that their messages outlive.

## What was done

Each share is that of the thread's time in the profile before the change. They were not switched one by one.

| change | took before | |
|---|---|---|
| A table of mentions, kept by triggers and filled from the index at the upgrade. | 49% of a start | It costs a page for each message that mentions somebody. |
| A table of the rooms that have outlived amendments. | grows with reactions | No other room is looked at. |
| An account that has caught up has only its own presence checked. | 61% of a start in rooms of 100 | Each had caused a whole upkeep, so a room cost the square of its members. |
| A call that waits for its account's backup sleeps until a page of that comes. | 12% of a start | Each poll had looked at all such calls. |
| A tick looks at restless rooms and accounts, and at 512 others in turn. | about 3% of a start, and in proportion to the node | A smaller node does as before. With 200,000 rooms, each is kept up every 200 s. |
| At most 256 accounts are saved in a tick. | not measured | All that had moved a mark in a minute went in one commit. |
| The reads for users who have called get every other turn. | | The first user is served once the files are loaded, and not once most rooms are read. |
| A round's reads share one lock on the file. | 9% of reading history | Each query had made two system calls. |
| A delivery looks up no arrival, copies no row, and takes no turn. | about 15% in rooms of 100 | An account's further connections still take turns. |
| Calls with news are served in order, 25,000 a second, and none later than 40 ms. | | Batches 50 ms apart had made a call wait for the pause and then for its place. |
| A message's reactions stay in memory, and readers with the same emoji share an encoding. | see the features | |

**Reading rooms only when they are wanted** was not built. A node must read a room anyway, to notify and to renew its records, so the order is all that can be gained.

**A wrong turn.** Reading wanted rooms first made a start in rooms of 100 take 29 s in place of 10. Rooms were now read before their members' backups, which showed the square above.

## On a quiet machine

32 EPYC cores, five runs side by side with six to eight cores each, and data in memory. 156f5089 and ef7cdc58 took turns, each from the same copy of a folder. No answer was wrong.

| messages a second | | delivery p99, ms | µs on the thread | all are ready, s | the first is, s |
|---|---|---|---|---|---|
| 1,500 in rooms of 10, after 96,000 | before | 123, 90, 95 | 603, 524, 527 | 15.7, 14.9, 14.0 | 9.6, 9.0, 8.0 |
| | after | 80, 82, 80 | 484, 506, 523 | 10.6, 10.3, 10.2 | 4.7, 4.3, 4.3 |
| 2,500 | before | 8,408, 6,178, 5,532 | 509, 439, 409 | | |
| | after | **2,899, 6,345, 6,224** | 408, 436, 434 | | |
| 700 in rooms of 100, after 9,000 | before | 220, 299, 244 | 1,338, 1,291, 1,264 | 13.6, 12.7, 12.4 | 6.6, 6.6, 6.6 |
| | after | 93, 111, 109 | 1,145, 1,128, 1,096 | 8.4, 8.0, 8.2 | 4.5, 4.5, 4.6 |
| 1,000 | before | 5,292, 4,179, 1,926 | 1,186, 1,105, 1,035 | | |
| | after | **146, 314, 906** | 846, 977, 976 | | |
| 500, with 10,000 users | before | 50, 57, 54 | 975, 1,032, 1,034 | 33.7, 25.3, 24.8 | 28.6, 20.1, 19.8 |
| | after | 13, 13, 33 | 808, 885, 985 | 24.4, 24.5, 24.6 | 6.9, 6.4, 7.1 |

So rooms of ten gained next to nothing at their peak, which lies below 2,500 a second.

## What limits it

The thread would need 200 µs a message in rooms of ten. This is its profile there, with history, rounded from runs before and after the changes.

| | share |
|---|---|
| the commit: the index's terms and merges 8, writing pages 8, checkpoints 4, and SQLite's walk through its cache 2 | 25% |
| the other statements: a row and its eight indexes 8, read marks 5, and saved rows, tries and lookups | 19% |
| deliveries | 27% |
| the driver, of which the author's signature is 4 | 14% |
| sealing | 1% |

SQLite alone takes the whole allowance, so no work that leaves this thread gets there. That takes several files of messages with a thread each, and cursors and marks that span them.
In rooms of 100, deliveries are two thirds: about 16 µs a frame, mostly in cache misses among an account's 20 rooms.

| not kept | why |
|---|---|
| Pages of 1 kB. | Tried once on a converted file: 35 kB written for 77, but 601 µs for 564. Each commit that splits a page walks the whole cache, which then has four times the pages. |
| The commit on another thread, beside the deliveries. | Not built. It gains a quarter at most, and deliveries of reactions and replies read the file, so they would have to be undone and repeated. |
| Signing, sealing and encoding elsewhere. | Not built. Together they are 8%. |
| Syncs on another thread. | Not built. With `rooms.db` on a shared virtual disk, one run at 1,000 a second had a p99 of 142 ms against 81, so this is the next step for slow disks. |

## Many users

**100,000 connected users were not measured.** A process here may have 20,000 files, and making the rooms takes about two minutes for each 3,300 users. A run with 18,000 ran out of time before it printed anything. The most is 10,000, in the table above.
They took 1.65 GB, and 24 s to be read whole, which these changes hardly moved: a start reads and follows two topics for each room and account. In proportion, 100,000 need 16 GB and four minutes, and about 40 s before the first is served. So the target of 30 s is missed.
To reach it, rooms' records must be loaded on demand, and a stream must resume without a read before it.

Siblings with 100,000 users who have no accounts yet (`tools.check.siblings BINARY --users 100000`, once, on four busy cores): adding one took 6.0 s, a start 3.5 s, and one without `users.db` 3.6 s. With accounts in rooms, the above applies.
## Each feature

`scripts/room_features.py --messages 30000`, once, on four Xeon cores with no delay between nodes. Each cell is in ms, for a community of 5 with 300 messages, and one of 2,000 with 30,000. Most are the median of five.

| | HTTP | WebSocket | command line | IRC |
|---|---|---|---|---|
| send | 2.2; 2.1 | 1.7; 2.0 | 8.0; 7.7 | 1.5; 1.6 |
| react | 1.9; 2.4 | 1.6; 2.3 | 7.2; 7.5 | |
| a page of a channel | 2.0; 2.1 | 1.6; 1.9 | 7.9; 7.8 | 3.5; 5.9 |
| of a thread | 1.1; 2.4 | 1.1; 2.2 | 7.2; 8.1 | |
| search a word | 3.7; 5.5 | 3.4; 4.9 | 9.6; 11 | 3.6; 5.2 |
| a prefix | 3.3; 8.8 | 3.4; 8.8 | 9.1; 15 | 3.6; 8.4 |
| counts | 0.8; 0.9 | 0.7; 0.7 | 6.1; 6.1 | at login: 2.9; 34 |
| the first counts, of about 1,500 mentions | 1.6; **41** | | | |
| mark as read | 0.6; 0.5 | 0.5; 0.5 | 5.9; 5.5 | |
| members, up to 1,000, and all in IRC | 0.7; 7.4 | 0.7; 7.5 | 5.9; 16 | 0.3; 16 |
| updates from the start | 4.0; 3.8 | 3.5; 3.5 | 10; 11 | |
| join | 5.4; 11 | | | |
| export the room | | | 19; 939 | |
| upload 0.15 and 15 MB | | | 15; 232 | |
| download them | | | 13; 184 | |
| ban one of 20 speakers | 8.8; 12 | | | |
| a page just after that | 2.4; **78** | | | |

- **The worst gap was a message with 500 reactions.** Each reaction read the whole list twice, and again for each reader who had reacted. Updates from the start took 47 to 118 ms in two runs, and take 4 to 5 since 2f1376ee, or 16 to 25 the first time.
- **A page just after a large ban is still slow.** The guess was the index, which is written anew after a deletion. Parts a quarter as long (ad2cf67a) gave 78 ms for 77, and were taken back. In one short profile the index's merges were a third. Another third was telling the reader's six IRC connections of 1,500 deletions, with a search for the replies to each.
- The first counts look through a reader's mentions once for each channel, and took 53 ms before. A join looks at every member.
