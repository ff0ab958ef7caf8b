# IRC is a view of topics, with no state of its own

**Problem.** IRC assumes one server that knows who is where, orders everything, and answers at once.
The network has topics, no presence, and an acknowledgement that takes a round trip to three disks.
Options marked *reasoned* were not built.

## The echo

The obvious echo is the sender's own copy from the live subscription. But one keeper passes a message
on before the other two hold it, so that echo could stand for a message that is then refused. The
echo is instead built from the acknowledgement, and the live copy is dropped. Since the copy may come
first, the service now tells the caller a message's key when it seals it. Dropping by sender's name
(*reasoned*) would hide a user's messages from their other connections.

## The order of commands

| option | result |
|---|---|
| one command at a time | *reasoned*: 25 messages/s at 40 ms, and a client that joins 50 channels waits 50 round trips |
| all at once, as on the WebSocket | *reasoned*: `CHATHISTORY` could overtake its `JOIN` and leave a gap, and `PING` would stop being the barrier that scripts and irctest take it for |
| commands of one kind together, others wait | chosen: 200 pipelined messages are echoed and stored in order under jitter |

The price is that a `PONG` can be 9 s late while stores are down, well inside clients' timeouts.

## Names and ids

Clients compare channel names without case, and no `CASEMAPPING` turns that off, so `#General` and
`#general` cannot be two topics. Folding to lower case leaves topics with capitals out of reach.
Escaping them (`#%47eneral`, *reasoned*) would give one topic several names.

`CHATHISTORY` names a place by `msgid`, but stores index by `(sent_at, id)`. An index by id alone
(*reasoned*) would cost every store for one protocol's sake, so the `msgid` carries both. Putting a
whole cursor in it (*reasoned*) would close the gap for late messages, but cursors differ between
nodes and reads, and a `msgid` must not. `one-liar.md` says how the gap was closed.

Presence among one node's users (*reasoned*) would show a partial list as if it were whole, and 10,000
clients joining one channel would be sent 50 million `JOIN` lines. It is left out.

## Fan-out

The first version rendered each live message for each reader, since the tags depend on the reader's
capabilities. With 1,000 readers and 2,000 messages/s it fell seconds behind. Now the time, the id
and the lines are rendered once, and each reader only picks its tags. Three runs each, on a busy machine:

| | relay's user CPU for 10 million lines | delivery p50 | p99 |
|---|---|---|---|
| for each reader | 20.2-21.1 s | 0.3-2.2 s | 2.6-6.4 s |
| once | 6.6-7.7 s | 26-35 ms | 0.2-0.7 s |

It barely changed the CPU for 10,000 readers at 20 messages/s (8.6 s against 8.1 s), where every line
is a wake-up and a `write` of its own. Holding lines back to batch them (*reasoned*) would save CPU
there at the cost of delay in every quiet channel.

Read buffers were 4 KiB each. Starting at 512 bytes and doubling when a read fills them took the peak
for 10,000 clients from 123 MiB to 90 MiB.

## What irctest changed

An endless SASL response now gets 904, not 905. Invalid UTF-8 now gets `FAIL` even if the client
negotiated nothing, as its tests expect. The failures that remain are listed in `interface-costs.md`.

## Paging by timestamp

Thirty messages that were sent together came back as twenty. `server-time` has milliseconds, a burst shares one, and
`BEFORE timestamp=` excludes all of it.

| option | trouble |
|---|---|
| stamp messages a millisecond apart | *reasoned*: no help across nodes, for old history, or above 1,000 a second |
| remember on the connection where the last answer was cut | *reasoned*: the same question would get different answers, and a reconnect loses the place |
| stop short of a millisecond that does not fit | *reasoned*: clients take a short answer for the end |
| **finish the millisecond** | passes the limit, which the standard allows for messages tagged as context |

Queries by `msgid` keep the exact limit. `TARGETS` can still end between two channels whose last messages share a millisecond.

## The finer rules

In a joined channel, the echo also waits until all that came before it has been shown. If the channel is held up, or takes 8 s, the echo goes ahead after a `NOTICE` that says so.

A refusal's code is the API's in capitals: `INVALID`, `FORBIDDEN`, `THROTTLED`, `OVER_QUOTA`, `OVERLOADED` or
`UNAVAILABLE`. After either of the last two, or if the text says so, the message may still have been stored, and sending it
again makes a second one. If it appears in a joined channel, a `NOTICE` says so. A client that has none of `standard-replies`, `labeled-response`,
`echo-message` and `draft/chathistory` gets a numeric instead: 404 for a message, 437 for a `JOIN`
and otherwise 400.

An action is stored as `/me waves`. A `NOTICE` to a `#` channel is stored, and shown, as an ordinary message. Other
CTCP is refused, as is a line that is over 512 bytes or not UTF-8. One that goes on for 128 KiB ends the connection.

| a payload with | is shown as |
|---|---|
| line breaks, or more than a line's worth | several `PRIVMSG` lines, without the blank ones. Only the first has the message's `msgid`. |
| more than 50 lines | the first 50, then `[N more bytes]` |
| control characters, other than tab and IRC's formatting | `?` for each, so it can hold no CTCP request or terminal escape |
| bytes that are not UTF-8 | `[N bytes of binary data]` |
| no text | `[empty]` |

An answer shorter than the limit means that there is no more. A timestamp names a whole millisecond, so
an answer to `*` or to a timestamp never ends inside one; messages past the limit are tagged `draft/chathistory-context`. Messages of
a blocked node are read past, and count in the user's quota.

History is ordered by the senders' clocks. So a message can be stored after the last one that you saw, and yet sort before it.
`AFTER` and `LATEST` give such *late* messages first, as context, if you name that last message by its `msgid` or its time. Drop those that you already have by `msgid`.
A time may mean any message of its millisecond, so all but the first of those come as context too. You may page on from the last message of each answer, whether you have joined or not.

You can get repeats: up to 15 s of them after the node crashes, some 20 s just after a store has failed, and when you name an echo or a message from long before you left.
