# RoomServ is no shell

Found by the tester `user`, a model (N44). `edit ROOM MESSAGE see #general` replaced a message with "see".

**Cause.** `shlex` took `#` for a comment. It also dropped backslashes, and joined `it's Bob's` into `its Bobs`.

**Fix.** `irc/rooms/words.rs` takes away only quotation marks around a whole word, and the backslash of `\"` within them. Surplus words are refused, as before.
Escaping only `#` for the library would have left the other two cases.

**Test.** `the_service_stores_a_text_whole_or_refuses_it`, in `ledgerpost/tests/rooms/irc.rs`.

**Cost.** A shell's other escapes, such as `\ ` and `\\`, are now text.
