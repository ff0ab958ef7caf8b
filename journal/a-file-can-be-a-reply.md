# A file that is attached to a reply is that reply

**Found by** a tester, a model.

**How it showed.** The page said "Replying to", and sent the file as a message by itself.

**Cause.** Neither `send_file` nor a file's record could name another message.

**Fix.** Both can. The field is the record's last and is left out if empty, so other files keep their bytes and their ids.

**Tests.** In `room-unsent.test.ts`, and `a_file_that_is_a_reply_only_adds…`.

**Cost.** A node on 0.3.0 shows the file without its quote.

**Not chosen.** The page could send a reply beside the file, with no change of format. That posts words that nobody typed.
