# Rooms in the node

[The rules](rooms-without-an-order.md) do no IO. This is how a node runs them, for five interfaces, and what is left.

## One set of calls

Thirty-three calls through REST paths, WebSocket frames, subcommands and IRC verbs would be four copies of each. They are one
enum instead, which serde reads from JSON and clap from words. HTTP is `POST /v1/chat/CALL`, the WebSocket takes the same
objects, and the command line and IRC's `RoomServ` share the words and their help. A new call reaches all four at once.
The price is an HTTP API that is not REST.

Flags such as `ban`, `purge`, `undo` and `partial` belong to one call. Each takes more or gives less than the plain call,
and so is never the default.

## One thread, and two files

A ban must name all of a person's messages, so the node needs a timeline from the first step. In memory a million
messages would take some 400 MB, so it is SQLite. Keys cannot be read again from the network, and the data folder may be
emptied, so accounts are in a second file beside the config, which is synced at each commit.

One thread owns the driver and both files. Each round commits and then answers. Any failure of the disk drops all that
is in memory and loads it again, so there is no second way to recover. A node without accounts has no thread and no files.

## No streams of its own

I first planned a queue of events for each client, as topics have, with its limits and its rule for slow readers. But a
message already gets a number whenever it is shown or hidden. So "what is new" is a range of an index, a client holds
only that number, and waiting is a bell for each user. Deletions come the same way, and a message that is deleted before
a client asks is never sent to it.

## Devices

A device's token is one more hash in `users.json`, and its revocation goes the way of a user's, so no restore revives
it. A sign-up throws the user's own token away and gives a device's. Otherwise the first phone's token could be revoked
only with the user. Revoking a user retires the account and keeps its key, since a leaked token is the usual reason.

## IRC

Clients send `PART` when a window is closed. That must not cost a private room's membership, so it is refused there, with
the command that leaves.

## What a message costs

Five stores and two relays of a debug build on loopback, with their files in memory. One relay sends 500 new messages of
250 B, 33 a second, and the other follows. The three kinds took turns, three times, and every message arrived.

| | packets a message, all nodes | p50 to the acknowledgement, ms | p99, ms |
|---|---|---|---|
| topic | 8.6, 8.5, 8.5 | 2.4, 2.4, 2.3 | 3.3, 3.6, 3.8 |
| public room | 8.5, 8.5, 8.4 | 3.5, 3.5, 3.2 | 4.2, 5.1, 4.1 |
| busy private room | 8.5, 8.5, 8.5 | 3.5, 3.6, 3.6 | 4.7, 5.0, 4.8 |

A room adds about a millisecond and no packet. On loopback that is 1.06 to 1.44 times a topic's p99, and was up to 1.66
times in an earlier run, where the aim is 1.1. Over real round trips it should be far less, but that was not measured,
and nor was a quiet private room.

## What wrong clocks and restores found

Scripts against real nodes found nine faults. None was in the rules. Most were places where rooms had gone round something
that topics and tokens already had. Each mend has a test, and its script now passes.

| fault | cause | mend | not chosen, on paper |
|---|---|---|---|
| With a clock 8 s slow, a page read `r0 r1 q0 q1`. | Rooms stamped by the clock alone. | Pages and updates note what they show, [as topics do](a-reply-before-its-question.md), with the same 10 s bound. | A time for each topic: a room can move between question and reply. |
| A restore revived used and closed sign-up codes. | Only `accounts.db` knew. | Each use, and each closed code, is a hash in the list of revoked tokens, which the network keeps. A sign-up waits for that list as a token does. | Closing all codes at a restore: a disk rolled back whole shows no sign, and good codes would die. |
| One start on an older `users.json` gave the missing users new accounts for good. | Retiring forgot whose the account was. | The owner's row stays, and a start that finds the user again takes the account back. | Retiring only revoked tokens: earlier releases' users are filed by name, and the driver would read rooms that nobody pays for. |
| After `rooms.db` was lost, a client never heard of a deletion. | A message that came already hidden got no number. | It gets one if it and the membership may be older than this start. | A flag that says to load all again: each client would need it, and IRC cannot. |
| `recover` just after a revocation found nothing. | Only the tick retired accounts. The test retried, and so hid that. | The call does it first. | |
| 李雷 was `x` in IRC, and on the command line. | One function made users' names and shown names. | Only users' names are ASCII. | |
| A damaged `rooms.db` was only in the log. | | It is the node's warning. | |

The mend for deletions tells too much: since a sender's clock may be 15 minutes ahead, blocked messages from that long after a
start are also named as deleted, by id.

The ninth was that a restore lost the rooms joined since the backup. The list of rooms
is now [kept in the network too](rooms-three-wrong-answers.md).

## What is left

| | |
|---|---|
| files | None. A topic for pieces can be derived as `Address::messages` is. |
| IRC | `NAMES`, `TOPIC`, `INVITE`, `KICK`, `MODE`, `CHATHISTORY`, `NOTICE` and `PRIVMSG` to a nick do not reach rooms. All but `NOTICE` have a call to map to. Replies and reactions are text, with no tags, and a redaction does not take an edit's line. |
| being cut off | `held_up` tells of a stream that is interrupted, but not of one that has yet to open. `messages` is refused then. |
| notifications, and clients as packages | None. |
| a stolen account key | It cannot be replaced. |
| floods of a log | Each batch of changes judges the whole room again, on the one thread. Records that need no right are bounded at 64 MB a room, which no test reaches. Those of a modified moderator, or of a link's holder, are bounded only by their quota. |
| large rooms | The list of a public room's members is in memory, and is sorted for each call of `members`. Grants and removals are never forgotten. |
| search | A phrase of many very common words reads all their entries, and can miss 300 ms. See [daily use](rooms-daily-use.md). |

## The finer rules of accounts, updates and files on disk

- **Devices.** A user can make up to 32 more tokens, which share their rate and quota. Each costs 512 bytes of the quota for publishing, and 16 for each room that any of their tokens is limited to. The node keeps them for good, so a user can add 4 MiB of devices and subscriptions at once, and then 1 MB a day. A token can be read-only, can expire, or can be limited to some rooms, which also keeps it out of
- **Moving.** `export` gives a secret text. `import` it as a user of another node, and you are the same person in the same rooms. The node that exported it then erases the key,
  as soon as it hears, and gives you an empty account. With `keep` it goes on serving you too, as it does if either node runs 0.4.0. Importing your own account adds what is newer in the export.
  A key cannot be changed, and stays in the old operator's backups. Siblings can derive that of an account which they made.
  An export of 0.3.0 or before has no dates, so the network's backup of the account overrules it. `import` answers with a `warning` that gives the export's name and whom it ignores.

A message, an invitation or a short account id gets `404` only once the node has asked the network for it. Deleting one twice succeeds.

The exception is an answer that says `rebuilt`. The node has then lost `rooms.db` or its last writes to it, or has read a room again that you had left.
Drop repeats by `id`, or take a new cursor from `me`. Positions have changed, so load your pages again.
After losing the file, a node refuses an older cursor with `503` until it has read your rooms, and then gives all since a day before you joined them.
After losing only its last writes, it gives all again if one of your rooms has had a change undone.

An account has at most 1,000 rooms and keeps 200 invitations. Past that, ignored and answered ones go first, and then those of whoever has sent most. If each sender has only one, new ones wait until half are answered. What the node reads for a room counts in its members' quotas, and so does what it shows them. A read that a call needs counts for its caller alone, even if the call is refused.

If a page of `rooms.db` is damaged or lies on a bad sector, the node renames the file to `rooms.db.damaged-…` and makes a new one, at most once an hour. Its status has a warning for that hour.
It keeps the read marks, unless they are what is damaged. A read that fails for a while only pauses rooms.

After a lost `rooms.db` or an `import`, a read mark goes to just before the first message that you had not read, in the new order. It can go further back if several messages had yet to
reach the old node when the mark was saved, or if those of the days before it have begun to expire.

The network keeps a sealed *backup* of each account's names, rooms, notification levels and ignored people. So an old `accounts.db`, or an old export, gains what has changed since.
Every node that has the account follows it.
Until the node has read it, `me` says `catching_up`, a room that it does not know gets `503`, and `updates` with a cursor waits. Invitations that were answered since come again.

Each room has a *log*, a topic for its changes, and a topic for its messages. Each account has an *inbox* and a backup. No name in the API for topics reaches
these. [`crates/rooms`](../crates/rooms/src/lib.rs) has the records and the rules.
