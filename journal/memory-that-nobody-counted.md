# Memory that nobody counted

**First found by** the outside check of 4ed7657.

One user within every limit took 1.9 GB, in three ways. The tests are in `crates/gateway/tests/api/memory.rs`.

| how | cause | fix |
|---|---|---|
| malformed bodies, answers unread | the parser's error quotes its input, six times as long | every `invalid` keeps only 250 B of each end of its cause |
| 10,000 subscriptions to one topic, unread | a shared message counted once, and its places in queues not at all | each place counts. Messages that come together take one place, so a burst to a large audience does not drop prompt readers |
| 3,000 resumed subscriptions, all read | each has its own memory of what it gave, in the core | the gateway charges for each message while the core keeps it, and ends the subscription that finds no room |

A client that had been dropped also kept its resumed streams in the core for as long as it read slowly. An event for a closed mailbox now ends its stream.

**Wrong guess: that a message's key is all.** With 48 B a message the node still grew by 308 MiB. A stream keeps several times that for each live message until the keepers have reported it.

**Cost.** The charge is an estimate that follows the core's generations from outside. A user whose many resumed subscriptions get over about 2,000 messages a second together has some ended, and must resume them.

## Who is dropped

With the node's 64 MiB nearly full of one user's 510 small backlogs, another's prompt reader was dropped ten times of ten: its one message made it the fullest mailbox.
The node now weighs users, with what their connections share counted once, and closes the fullest mailboxes of the heaviest.

## Behind a hung disk

Keyed publishes that waited for a sync stayed in its queue after their requests had lapsed, and only their number was bounded. With that sync hung, 9,000 of 65 kB grew a node by 545 MiB.
The queue now holds at most `api.max_in_flight` bytes, and the same case grew it by 291 MiB. Test: `a_hung_disk_holds_no_more_publishes_than_may_be_in_flight`.

A tester of this fix found that a subscription which goes quiet keeps its charge, and its memory, until its next message. With 180 of them, each after 4,000 messages, the user's next resume was ended
as `overloaded`. Nothing is lost, and closing some ends it. The core now visits each stream once a minute, and moves what is old to [an archive](a-late-retry.md#later-than-a-retry) that the node bounds.
When a stream gets [a cursor for its quiet](expired-on-a-quiet-topic.md), the gateway drops its charge (`a_resumed_stream_that_has_long_been_quiet_is_charged_nothing`, `idle_streams_keep_only_their_archives…`).
Under a retention of less than four hours, that comes some minutes before the memory is free.

## The limits in detail

| limit | by default | past it |
|---|---|---|
| memory of resumed subscriptions: up to 280 B for each recent message until they [share a stream](../docs/internals/architecture.md#one-delivery), and from then on 32 B for each that came before | 32 MiB | the subscription ends with `overloaded`, and can resume |

A user, the admin too, gets more connections, subscriptions or memory only while holding less than is left free, and the last
eighth is for those who hold little. If slow clients leave less than a quarter of a kind of memory, the user who holds most loses their
slow connections: those that are behind in reading, or are in the middle of a long request. They are closed with no answer.

On a full node, a connection that has shown no token for half a second makes way, from the address that has most. In a flood of thousands it gets less time.
