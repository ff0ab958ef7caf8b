# In IRC, a deletion takes its quotes and any number of lines

**Found by** a model, as what [an earlier fix](a-deletion-names-every-line.md) had left.

**How it showed.** A client kept a reply's quote of a deleted message, and the lines of its edits past 2,000.

**Cause.** The quote shared a line with the reply, and nothing led from a message to its replies. All of a deletion had to fit one answer.

**Fix.** A client with `draft/message-redaction` gets the quote as a line of its own. The index of words says what each reply answers. An answer that cannot name all lines keeps its cursor before the deletion, and says where the next goes on.

**Tests.** `irc_deletion_leaves_later_lines` with `--quoted` and `--edited`, and `a_reply_is_found_though_an_earlier_release…`.

**Cost.** One more line for each reply, for those clients. The first start indexes again all messages that mention an id, and searches are not `complete` meanwhile. Quotes that 0.3.0 showed stay.

**Not chosen.** Redacting the reply and showing it again: a bouncer would take it for deleted.

**Wrong guess.** That a long deletion could name 51 lines for each edit, and so spare a first pass. For 220 edits that was five times the lines, and the script still lacked 1,410 when it looked.
