# IRC shows no old message as a live line

The testers of suspects and of clients, both models, found these.

**A direct room that is opened again** (N86, `reopened_direct_room_replays`). A new direct room shows all that is unread, since that came with its request. One that was left has lost its read mark, so its whole talk came again.
Messages from before the login are now shown only if the client was told of the request, and none that the room had when this connection saw it close. The notice of unread messages covers the rest. A first fix looked only at the first page of the room, and failed three runs in five: the node may read the talk later, and the updates then bring it. The test is `a_direct_room_that_is_opened_again_brings_no_old_line`.

**Messages that an `undo` shows again** (`irc_replays_messages_shown_again`). Only what lay below the connection's last live line counted as old. So with no such line all came, and that line itself came twice.
The comparison now includes the last line. The timeline also remembers, in memory, which numbers its last 256 reviews gave out, and such a message from before the login is left out with a notice.
Starting from the room's last message at the login (*reasoned*) fails twice: that page is read after the cursor, and the hidden messages may be the last. The test is `a_message_that_is_shown_again_is_no_live_line_though_none_has_come_after_it`.

**No word of the history after a join** (`irc_join_by_link_hides_history`). The notice came only for messages since the login. It now comes for any. The test is `one_who_joins_by_a_link_is_told_of_the_history`.
