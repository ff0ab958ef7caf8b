# A thread refused sends without its first message (N87, N88)

**Found by** a tester, a model.

**How it showed.** Sends to a thread got a final `404` on a node that was off while its first message was sent and deleted, and on all nodes once that had expired.

**Cause.** A send took the thread's channel from the first message, which had to have a position.

**Fix.** It takes that from the first message whether or not it was ever shown, or else from the earliest that is left of the thread. A reply to a message that was never shown works too.

**Tests.** `thread_of_deleted_message_refuses_one_node`, and the first two in `threads.rs`.

**Cost.** None.
