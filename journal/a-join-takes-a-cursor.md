# A join takes a cursor

**Found by** testers, models (`updates_skip_slow_clock_after_join`, `join_counts_history_as_news`).

**How it showed.** `updates` never gave a slow clock's message from just after a join. With either clock two minutes off, ten earlier mentions were unread, and notified.

**Cause.** Until a node had read a room, only times said which messages had come after the join.

**Fix.** Before it publishes anything, a join that brings the node to a room takes a cursor at the end of each topic, and that is on the disk before the answer.
Once the room has been read, it is read again from there. What comes then is news, and the read mark goes just before it.
In a room that the node has, the mark goes to where the room ended as the join was asked for.

**Options that lost.** Answering a join only once the history is there takes minutes in a large room. Dating the join after the room's last message mends only one direction.

**Tests.** Both scripts, the second also with `--sender` and `--second`.

**Cost.** Such a join takes a round trip more, and is refused if the room's messages cannot be read. Its first page takes another.
For one who joins while the node is still reading the room for somebody else, the mark still goes by the time.
