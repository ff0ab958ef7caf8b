# Rooms in daily use

Pages went by the senders' clocks. With two people typing at 80 ms, rows moved 14 times in 80 messages, and a message that a partition had held
up appeared far above the view. There were no counts, no search, and no replies, edits or reactions. Options without numbers were dropped on paper.

## The order of rows

| option | why not |
|---|---|
| by time, with a sign for a late message | Rows still move whenever two messages cross. |
| by arrival alone | A private room has a topic for each move, and a newcomer's node reads them side by side. History would be shuffled. |
| one order for all nodes | There is no agreed order, and one that is worked out from the records changes as they come. |
| **history by time, and all that follows by arrival** | chosen. Two nodes can differ on messages that crossed. |

A node that was off while the room moved also reads several topics at once. So what comes during such a read waits, and is then placed by its times.
A read that has failed holds nothing back. Without the wait, the test of that case fails.

A position is close to a time in microseconds, and not a count. So a read mark starts at the time of joining, survives a rebuilt timeline, and goes along
with an export. It is also unique in the file, so it is the key of the search index and orders results across rooms.

My first browser test for this passed with positions by time too: on loopback no two messages crossed. It now has 80 ms between the nodes, and fails that way.

The page had a race of its own. The answer to `send` could come before the update with an earlier message, which was then put above it. A sent row now waits for its update.

## No repeats

An edit could give its message a new number. But a message with the number 10, edited at 50, is then in no answer that ends at 20, and the next answer
cannot tell that it is new. So edits and reactions are rows with numbers of their own, and an answer tells of each as it now stands.

A rebuilt timeline gave every old message a new number, so each client, even one that had just connected, got the month again as news. History from
before the file is now numbered by its time, and so lies before any new cursor. An old cursor waits until the rooms are read, gets all from a minute before its own time,
and is told `rebuilt`. No repeats at all would need the node to know what it had shown, which is what it has lost.

## Read marks

| option | why not |
|---|---|
| in the account's backup on the network | A publish a minute from each of a million readers is more than all their messages. |
| in `accounts.db` at once | Several syncs on the one thread, each time that anybody reads. |
| **in `rooms.db` at once, and in `accounts.db` each minute** | chosen. A lost data folder costs a minute's marks. |

## Mentions

If the sender's node looked names up and signed the ids, a retry after somebody joined would be another message. If the reader's node matched each of its accounts,
one who joins or is renamed later would have none. So the index has the names as written, and an account asks for those that it answers to.

## Search

FTS5 has the index, and the words are split in `rooms::text`. Its own `unicode61` takes a Chinese sentence for one word, and `trigram` cannot find a word of two characters.
Each term begins with its room's key. With one list for a word, a search would read through other people's rooms, and its time would tell what they say.
The price is a look-up for each room: 10 to 20 ms for 200.

One thread serves all rooms, and a search can take 400 ms of it. So an account's long reads get an eighth of its time.

## A million messages

`web/bench/large-account.ts`, as `docs/rooms.md` describes it. The times are in ms, the least and the most of five. The machine was shared, and the same build's times
differ by a quarter from one run to another, so only the large steps mean much.

| | first `me` after a start | opening the page, with all rooms to count | no such word | phrase of the eight commonest words |
|---|---|---|---|---|
| first version: rows walked in Rust, up to 9,999 a room | 269 and 343 | 299 to 449 | 18 to 31 | 424 to 554 |
| counted by SQLite | 226 | 317 to 339 | 19 to 28 | 395 to 436 |
| and no statement compiled twice | 165 | 303 to 400 | 10 to 23 | 364 to 411 |
| and counts that stop at 999 | 121 | 222 to 269 | 12 to 19 | 373 to 417 |
| the same, on a quieter machine | 105 | 178 to 199 | 10 to 11 | 290 to 310 |

I expected counting in SQL to be five times as fast as walking the rows. It was about a fifth faster. The profile also showed a tenth of the time in
the SQL parser, since the bundled SQLite compiles a statement again for each new value of a range. The lower cap is what met the target, and it holds however the messages are spread.
A count goes on from the last one while a room only grows, so a later `me` takes 3 ms.

The phrase misses 300 ms more often than not. It reads all entries of the eight commonest words. An index of pairs of words would about double
the index, and reading rooms on several threads helps no node with one core. Neither was built.

Sending the million took 693 s on a busy machine, with a third of the thread's time in signatures.

## What else the measurements found

**A rebuild stopped all rooms.** Up to 64 pages of 500 messages were taken in at once, and four of twelve searches meanwhile got no answer in 9 s. A round now takes one large page.
The worst of 16 searches then took 0.49 s, and the rebuild 153 s against 166.

**A busy private room waited for a read each 5 s.** A send now starts the next read a second before the last one lapses. Five stores and two relays, 40 ms round trips and 2% loss; 1,000
messages of 250 B at 66 a second, with the three kinds in turn, three times:

| | packets a message, all nodes | p99 before, ms | p99 after, ms |
|---|---|---|---|
| topic | 12.9 | 44.7, 44.7, 44.8 | 45.8, 44.6, 43.5 |
| public room | 12.9 to 13.0 | 46.7, 46.8, 48.9 | 47.5, 44.6, 46.6 |
| busy private room | 13.0 | 56.4, 73.7, 57.2 | 48.1, 44.6, 45.0 |

A quiet private room, with no `typing`, took 85 to 87 ms, and once 161.

## What a fresh tester found

Each had a script that failed against real nodes.

| fault | cause | mend |
|---|---|---|
| After a rebuild or a move, 15 unread mentions were read. With the clock set back an hour, new ones never counted. | A position was the time of arrival, by this node's clock, and a rebuilt one the time of sending. | A position is the time of sending, or the next above the room's end and its read marks. The node's clock has no part. |
| One who left and returned, or whose `accounts.db` was restored, got messages again and out of order, with no `rebuilt`. | The node had dropped the room and forgotten that. History was numbered as each topic brought it. | It remembers where the room ended, and numbers history after the same wait as later messages. |
| A node that was cut off and had lost `rooms.db` said "You have been removed". | No grant was taken for a removal. | Until the log is read that is unknown, and gets `503`. |
| What came with a request for direct messages was never unread. | The mark began at joining. | In a direct room it begins at the start. |
| A room opened at the reader's own messages. | Sending moves no mark. | It opens at the first by another. |
| `STRASSE` missed `Straße`, and `@田中さん` reached nobody. | NFKD leaves some letters whole, and a name ended only at a space. | A short table; where a script has no spaces, a name may end at any character. |

Left as they are: a `delete` that got `503` and took effect gets `404` at its retry, and `RoomServ` splits words as a shell does, so a search of two words needs quotes.

## A million unread messages

In another benchmark, one user has 200 rooms and a million unread messages of 240 B, with Zipf's law for rooms and for 50,000 words. `rooms.db` takes 1.1 GB, and lies in memory.
Four nodes of a release build and Chromium share eight Xeon cores. These are the least and the most of five runs.

| | ms |
|---|---|
| opening the page, until it shows the rooms, their counts and 50 messages | 176 to 275 |
| a search for a word, or for your mentions | 5 to 62 |
| for four words, or a phrase of the three commonest | 35 to 62 |
| for a phrase of the eight commonest words | 290 to 310, and up to 420 on a busier machine |

```sh
ledgerpost cluster up --dir /dev/shm/big --nodes 4 --stores 3 --set ledger.allowances=false &
cd web && npm run bench -- /dev/shm/big fill && npm run bench -- /dev/shm/big time    # about 12 minutes
```

Reading all of it again from the network takes under three minutes. With 40 ms round trips, a message in a public or a busy private room takes a topic's packets, and
at most 1.07 times its p99. In a private room that has been quiet for 5 s it takes a round trip more, unless `typing` came first.

## The finer rules of marks, mentions and files

| feature | how it works |
|---|---|
| unread | Others' messages after your read mark are unread, and are counted up to 999 a room. All your devices share the mark. It starts where you joined, or at the start of a direct room, and only moves forwards. Sending does not move it, and a read-only token cannot. |
| mentions | `@Ada`, `@Ada_Lovelace` or `@ada.lovelace` reaches everybody of that name, and `@Ada-1f2e3d4c` or `Ada\|1f2e3d4c` one account. So does a user's name from a sign-up, on their node. There, an account also answers to its user's name, in the messages since the two have differed. Its last eight former names count in the messages from before each change. A reply mentions the author whom it answers. The first 50 of a message count. |

An edit or a reaction is one publish, like a message. Removing somebody voids those of theirs that the remover had not seen, and a purge takes them all.

| subject | rule |
|---|---|
| quota | A file that does not fit in what is left is refused at its first piece, and costs nothing. Each piece counts as published, even if its file is never sent, and as read for whoever fetches it. A full piece does not count in the user's rate. |
| chat comes first | A node has at most 64 pieces under way in each direction, and fewer once they meet a queue of 25 ms. Users take turns. A piece that has waited 3 s gets `503`, and its user keeps their place. Clients give up once a round of turns takes a minute. |
| slow lines | A message can wait for the three copies of a piece, which take 1.7 s at 1 Mbit/s. That files need an uplink of 0.6 Mbit/s is a [known issue](../README.md#known-issues). |
| preview | A preview is one more piece, a JPEG that the sender makes. The chat page makes one, and shows those of up to 960 pixels a side. |
