# An export works as people save it

**First found by** the tester `public`, a model (N78).

**How it showed.** `room import -` refused an export with a byte order mark, in UTF-16, or on RoomServ's lines. A sign-up code with a space after it was called used up.

**Cause.** Standard input was read as plain UTF-8, and only the ends of the text were trimmed. The code was not trimmed at all.

**Fix.** The command decodes as it does any file that people edit. The node ignores white space and a mark in an export or a link, whose checksum still guards them, and trims the code.

**Tests.** `crates/ledgerpost/tests/rooms/command_line.rs`, and the scripts `saved_export_is_refused` and `sign_up_code_with_a_space`.
