# Rooms' commands in IRC

**The problem.** A room could be read and written from IRC, but its members, topic, invitations, bans and history went through a service's words. A client's nick list and its
`/kick`, `/ban` and `/query` did nothing. Options without numbers were weighed on paper.

Each command makes the calls that HTTP makes, and IRC checks no role itself. The node gained only a room's id in its invitation, and a way between a user's name and their account.

| question | chosen | what lost |
|---|---|---|
| Do `#` channels get operators? | No. They stay topics. | Making the first to join an owner needs an agreed order, which the network lacks, and would change what released channels do. |
| Which time has a message? | Its position. `MARKREAD` and `CHATHISTORY` name times, and rooms go by positions, so each is then a range. | With its own time, a late message lies behind a mark that never saw it, and rooms would need the topics' [trail](a-trail-for-irc.md). The price: after a fast clock, times run up to 15 minutes ahead. |
| How does a client learn who came and went? | Each connection compares lists of members, for rooms of up to 250. | Events from the engine would name who acted and cost less, but a roster is judged anew from all its records and has none. So others' acts come from the server, and a removal looks like a `PART`. |
| Are users of one node strangers? | Yes: a private message is a request there too. | Accepting for them would pass more of irctest, and give IRC a way round the rule. |
| How is a notice stored? | As `/notice TEXT`, like an action. In `#` channels it stays an ordinary message, as released. | A new kind of content would reach every protocol, for a difference that only IRC draws. |
| Does a rename give a `NICK`? | No: a `PART` and a `JOIN` in each room. | A `NICK` counts in all channels at once, and each room hears of the name by itself. |

An echo first takes in the news. Otherwise it overtakes others' messages, and a client that goes on from it skips them. That costs each send one more call to the engine.

## What failed

- With the news ahead of the echo, a sender saw their message twice. Its id must be noted before the news is told.
- Writing back to a stranger of another node did nothing. A short id is looked up among those in one's rooms, and the sender of a request is in none. It now accepts their request.
- In WeeChat, the answer to a request stood above the request's own message, which the node had yet to read. The first answer now waits for that read.
- A line about the account in `WHOIS` failed three more tests than it passed, and went.

## Checks

Two WeeChats on two nodes did `/topic`, `/invite`, `/join`, `/op`, `/names`, `/notice`, `/query`, `/ban` and `/unban`, with their default masks.

By hand, in a room that 300 joined, a client was shown 250 joins, and `NAMES` gave all 301 in 4 ms. Of 400 messages sent 40 at a time, up to 23 shared a millisecond.
Paging by time in both directions, by 1, 7 and 200, gave each once and in the live order.

| irctest, of 437 | before | after |
|---|---|---|
| with tokens | 82 pass, 172 fail | 111 pass, 162 fail |
| with channels as rooms | 70 pass, 184 fail | 132 pass, 146 fail |

More tests apply now, since fewer skip themselves. A test that is marked as expected to fail and passes counts as passed, and an error as failed. These are single runs on a busy machine, and a test that waits only 0.1 s for a delivery can go either way.
Two earlier builds passed 112 and 132, and 108 and 129.
One test that passed now fails in both rows: it wants voice in any `PREFIX`. Two more do in the second, which want another numeric for a room that one is not in.

Of those that fail with tokens, about 60 want modes, operators, members, topics or deletions in a `#` channel, and about 40 presence or real names (`WHO`, `WHOIS`, `WHOWAS`, `AWAY`, `LUSERS`).
Most others want a private message with no request, nick changes, server operators, client tags, a second login, or the server to be called `My.Little.Server`.

## What plain use then found

Each has a test that failed first.

| fault | cause | mend |
|---|---|---|
| After `user revoke bob` and `user add bob`, a private message to `bob` was echoed, and went to the old account. | A talk kept its nick until the next news. | The nick is looked up at each command. Rooms notice a revocation within half a second. |
| `CHATHISTORY AFTER` a deleted message failed for good. | It asked for a page around it. | It asks for the position. Letting `around` take deleted messages would have had `room download` save a neighbour's file. |
| A later message came before an echo. | All news went before the answer. | The news is split at the echo. |
| `KICK &room a,b\|1f2e3d4c` removed only the last, and a room in a list was empty or ignored. | A list was read as one name. | 407. |
| A renamed room's old channel was no room. | It was found by its whole name. | It is found by its id too. |
| One who logged in while `rooms.db` was read again got all history as live lines. | It is all news to a fresh cursor. | What they had read is left out. Unread messages still come. |
| Leaving a private room gave a `KICK`. | A leave publishes one's own removal a round trip before the room goes off the list, and that looked like any removal. | `me` says `left` meanwhile. Hiding the room would have left nothing to retry after a leave that failed halfway. |
| One who rejoined after 2,000 messages got them as live lines. | They came after the join, as a slow clock's new message would. | What comes while a room catches up goes by its time. |

## The finer rules

RoomServ takes a text of several words in quotation marks: `edit &garden-1f2e3d4c MSGID "see #general"`. They count only around a whole text, and the only escape is `\"`.

A command takes one room and one nick, and gets 407 for those in a list. A room also answers to its earlier names, and a direct room with somebody of another node to their earlier nicks.

At login, commands about rooms wait until the node has loaded them. If it cannot, RoomServ says why. Those commands are then refused with that cause, `LIST` and a bare `INVITE` with `263`, and `TARGETS` comes after `WARN CHATHISTORY INCOMPLETE *`.
Once the rooms are back, a notice names each in which you may have missed messages.

Others' changes come from the server, since it does not tell who made them, and a deletion in a direct room from the other nick. A reason for a `KICK` or a `REDACT` is not kept.
One who leaves or is removed is seen to `PART`. With over 250 members and bans, others' comings, goings and modes are not shown: ask with `NAMES`.

| this | comes as |
|---|---|
| a reply | `(re Ada: “who has the key?”) I do`. With `draft/message-redaction` the quote is a line of its own, and an edit has none. |
| an edit | a new line, with the time of the room's last message: `(edited) I do, until Friday` |
| a reaction | an action, with that time too: `reacted 👍 to Ada: “who has the key?”` |
| a file | `(file: plan.pdf, 1.2 MB, at /#message=ROOM.MESSAGE) the plan`. Open that path at your node. |
| a message in a thread, or of a bot | `(thread 1f2e3d4c) (via CI) it has passed` |
| a mention of you | your nick in brackets at the end, for your client to highlight |

In a room, each line has its own `msgid`. A deletion brings a `REDACT` for every line of the message, of its edits and of the reactions that quote it, and for its quotes in replies.
Some may name lines that you were never shown.
