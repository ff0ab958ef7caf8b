# A level that named its channel undid a later one

**Found by** a tester, a model.

**How it showed.** Of two levels on one WebSocket, by a channel's name and then by its id, the first held.

**Cause.** Our own fix: a name waits for a read of the log, and only calls that publish in the room were kept behind that.

**Fix.** [A queue](an-accounts-calls-queue-behind-a-read.md) for each account and room. It also keeps a send behind a reply to a message that the node has yet to read.

**Tests.** `level_by_name_undoes_a_later_one`, `a_call_that_waits_for_a_read_is_passed_by_no_later_one`.

**Cost.** See there.
