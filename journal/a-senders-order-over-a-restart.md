# A node remembers its stragglers over a stop

**Found by** a model, in a record of random faults (`restart_swaps_live_messages`).

**How it showed.** A home was cut off for 1.2 s while a message was acknowledged. The sender's node was restarted, and the next message went out. About 15 of 80 streams gave the second first.

**Cause.** Only the origin knows that a message is a [straggler](a-straggler-at-the-root.md), or went to [another chapter](a-senders-order-across-chapters.md). It knew that only in memory.

**Fix.** A node that stops saves what it knows of its last 4,096 senders, and its next start takes up what is under a minute old. Users' numbers do not outlast a process, so any user's first message in a topic names the last that any of them sent there.

**Tests.** `…from_before_its_node_was_stopped` and `any_users_message_names_the_last_from_before_a_stop…`. Without `--crash`, the script swapped 14 of 80 streams before, and none in three runs after. CI runs it only with that option, since a start that takes over 10 s would fail it.

**Cost.** One more value in `state.redb`, written at a stop. Earlier releases ignore it.

**Not mended: a crash** (`…was_killed`, expected to fail). Nor are two users' stragglers in one topic, if the earlier is the slower. These options were weighed on paper, and none was built:

| option | why not |
|---|---|
| save each straggler before its acknowledgement | With one home down, most publishes would wait for one more sync. |
| after a start, name an unknown straggler, so that subscribers sweep | Every subscriber of every topic that the node writes in would read history, with no evidence of a gap. Roots on 0.3.0 would wait in vain, and then heed none for 10 minutes. It does nothing for chapters. |
| after a start, hold publishes for 10 s | It refuses far more than it orders. |
| note stragglers in shared memory, as a store does its last arrival | This looks right: it needs no sync, and a reboot outlasts any straggler. It takes a new output of the core, and such a file for relays too. |
