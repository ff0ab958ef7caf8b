# Links that took punctuation along, and three slips in IRC

**Found by** a tester, a model.

**How it showed.** A link on the page took a following `»`, `…`, backtick or `！` along, and lost a last `]`. An edit that mentioned an IRC user lacked `[nick]`. RoomServ refused `HELP`, and `react … -1`.

**Cause.** The pattern knew too few marks, and paired only round brackets. Edits made their lines apart from messages. RoomServ read its words as a shell's command does.

**Fix.** Those marks end a link, and square brackets pair. One function makes all of a room's lines. A command's name has no case, and an emoji may look like a negative number.

**Tests.** `a link ends before punctuation…`, `replies_edits_and_reactions_show_as_lines…` and `the_service_takes_a_command_in_capitals…`.

**Cost.** An address that has such a mark unescaped is cut there. Each edit of a mention highlights again.
