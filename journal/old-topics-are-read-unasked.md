# Old topics are read unasked

**Found by** a tester, a model (`import_misses_moved_room --updates`).

**How it showed.** A message that was imported into a topic which its room had left reached `updates` only once [somebody read a page](pages-look-at-old-topics-again.md).

**Cause.** Nothing else read those topics.

**Fix.** Each is read again after a quarter of the time since it was left or the node started: at most an hour, and at least 10 s for each of the room's topics.
Streams lost, since a room can have 4,096 such topics. A fixed 20 s would take 4,320 reads a day from members' quotas.

**Tests.** The script, and `a_message_that_is_imported_into_an_old_topic_comes_unasked`.

**Cost.** A read an hour for each old topic, and about 25 more after a move or a start. Long after a move, such a message can take an hour.

**Wrong guess:** that this read could spare a page its own. A test showed the page lacking the message.
