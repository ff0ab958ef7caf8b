# A deletion names every line, and a line's id says what it is

Found by testers, which are models: `public` (N11, N43), `leads` (N108) and the tester of clients (history from a reaction).

**How it showed.** `REDACT` of a reaction's line deleted the message that was reacted to. `CHATHISTORY BEFORE` from that line, or from an edit's, gave 4 of 30 messages.
After a deletion, clients kept the lines of the message's edits, and all its lines but the first.

**Cause.** The ids of those lines were made up by each connection from its cursor, and ended in the message's id, which was all that calls read. Later lines had none.

**Fix.** Each line's id follows from its record (`chat/lines.rs`). A reaction's names no message. History places an edit or a reaction where it was told, by its number.
Its time is still that of the room's last message, so `BEFORE` that time gives that message as context if the connection has not been shown it.
A deletion lists its lines from the timeline. Wrapping depends on nicks and quotes, so it names as many as the longest of those would take.

**Not chosen.** Remembering the lines that a connection was shown is exact, but a reconnection, a restart or a flood would have shed them.

**Tests.** In `ledgerpost/tests/rooms/irc.rs`, `a_deletion_takes_each_line_with_its_text_…` and `the_line_of_a_reaction_or_an_edit_stands_at_the_end_…`.

**Cost.** One more index in `rooms.db`, which 0.3.0 ignores. Some `REDACT`s name lines that were never sent: about three for a reply or a file.
Lines of edits that 0.3.0 showed are not redacted. Those past 2,000 of one message were [mended later](a-deletion-takes-its-quotes.md).
