# `expired` when nothing had, and silence when more did

**First found by** the outside check of 4ed7657.

| how it showed | cause | fix |
|---|---|---|
| after a restart beside a short retention | Until it had heard its fellows, a keeper reported its own setting. | It saves how far it has expired, and reports that. This also keeps the notice after a retention is lengthened. |
| on one keeper's word | Any answer was enough. | The middle one counts. Of two it is the later, since a vain notice is the lesser harm. |
| after wrong clocks | A cursor in the midst of history went by its message's stamp. | A cursor notes when its reader last lacked nothing, by the arrival clock. Nothing has expired for it while that is recent. |
| on a topic with chapters | A silent home, or a finished chapter, has an old key. | Each part is read with that time of the whole. |
| in a chapter from clocks that were weeks behind, for a cursor from an older or partial page | Such a cursor has no such time, so the chapter's stamps counted. | No message of a chapter came before its pointer, and its terms say when that was by the arrival clock. |
| for a cursor from an older page, among messages from clocks that were weeks behind (found by the outside check) | Its key lay before the horizon, though the network was minutes old. | Stores tell each other the earliest date that any has given. Until the horizon passes that, keys say nothing. |
| the same, in a network that is older than its retention | A cursor from an older page had only its key to go by. | Keepers say when the earliest message of a backward page came, and each cursor hands the least such time on to the next. |
| on a resume one second old | The last reports of a quiet topic are old. | A live stream moves that time on, by its source's clock but never past its own. The gateway adds the silence since. |
| silence, where chapters had expired and their home had not | A chapter that a reader had not begun was judged by the home's keepers. | A page also goes by that chapter's keepers, and a book notes how far they have gone, since it strikes a chapter that it finds empty. A stream begins a chapter at the start of its range, as a page does. |
| silence, after a process had stood still for a retention | It found a new source before it missed the old, and that source's reports joined up. | After 15 s without a tick, each stream sweeps. |
| the same after its machine had slept (found by a tester of the core) | The monotonic clock stands still then. | A step of the wall clock by 15 s counts too (`expiry/sleep.rs`), at the cost of one read for each stream. |
| up to two days early, after a step of the arrival clock (also found by the trials, once they forgave nothing) | A keeper went by its next reading of that clock, which lay after the step. | It adds the last reading before each step, and to each save. Newcomers learn those too. |
| on a fresh stream of a quiet topic, under a retention of minutes (found by a tester) | A stream learnt the retention only from its first check, which may be 20 minutes away. | A node remembers it for all its streams. Until it knows, one that has been quiet for 4 s checks 8 s later. |
| on one keeper's word, in a group of three | Only two are read, and the later counts. | If they disagree, the page is read from the other two. |
| early by the length of an outage of all, if the clock had stepped since (found by a tester of the core) | The count made the outage up, and left its readings behind. One that was set back dropped them. | They move with it, as far as messages were dated by the wall clocks. |
| at once, after a restart of all with two new disks of three (also found by the trials) | A store took readings only on two fellows' word, and saved them minutes later. | One will do if all the others are new, since a liar there could as well hide the messages. They are saved at once (`two_new_disks_of_three…`). |
| after a power cut of all in a network's first seconds (found by the trials) | A store that had yet to hear its fellows said that anything might have expired, and had no reading. | Only one without a count of its own says so (`a_store_of_a_young_network…`). |
| a stream was told only once | a flag | Each page that says so is passed on. |

`Cursor::is_beyond` is now the only judge.

**Rejected: asking what a keeper's own log has lost.** A store with a new disk has lost nothing, and lacks the expired all the same. Only a memory for each topic would be exact, so the notice still means *may*.

**Rejected: judging an unread chapter by when its stream last lacked nothing.** That time stands still on a quiet topic, so each new chapter would say it in vain.

**Tests.** Those in `expiry/vain.rs` and `chapters/expiry.rs`, and `a_stream_is_told_again_when_more_expires_while_it_catches_up`.

**Cost.** A cursor is 11 characters longer. The saved count has three more values at its end, and one without them is read as before. A store's answer about the time is 8 bytes longer.

A cursor from a backward page is 11 characters longer too, and a keeper's answer to such a page 7 bytes. It is not told of what had expired before its reader paged past that place.

A node reads one page more in its life, and a store saves and tells up to 32 more readings.

**What was left** has since been mended by [notes of what expired](notes-of-expiry.md), but for a liar among two keepers. A cursor that is made from a key alone has no such time, so its key decides (`a_cursor_from_a_key_alone…`). Keepers hold the same bytes whether or not a message after that key has come and gone.
Only a note on every topic that ever was could tell, and no store can keep those for ever or hand them on whole. The same goes for a WebSocket that does not ask for later cursors, and resumes from one that it was given a retention ago (`a_quiet_socket_that_asks_for_no_cursors…`):
a client that was away all that time sends the same bytes to any node. Ending its stream now and then would renew the cursor, but would stop a simple bot for good.
A partial page's cursor has only its key too, since the keepers that it did not reach may have had anything (`a_partial_page_among_old_stamps…`).

New disks that have yet to hear their fellows cannot tell a step of a month from a month (`nor_before_those_have_heard…`).
Counts that began further apart than a retention were once listed here. 210 scripts of three stores with wrong clocks, restarts and a new disk did not show that.

A page over chapters samples parts that add nothing to it, and their old messages dated its cursors, as a tester of operations found. They count no more (`a_reader_hears_of_no_expiry_of_old_messages_that_its_page_has_only_sampled`).
A part that adds a few still dates them by all of its sample, since keepers name only the earliest arrival (`nor_though_the_page_has_one_message…`).

A power cut of a whole group loses the readings since the last save, so a cursor from those five minutes can say it that much early. So can one from before the 33rd step in a retention, by two days.
Where only two keepers can be reached, one can make a cursor say it: the reader cannot tell which lies, and silence is the greater harm. `expiry/vain/open.rs` shows these three.

So can a liar that alone answers a partial page, by giving an old mark. That no longer works before anything can have expired (`one_liar_among_three_makes_no_new_cursor_expire`), but does later
(`nor_does_that_liar_once_the_network_is_older_than_its_retention`). No rule can be right there for a node that has heard no other keeper. Its only other witness is its wall clock. An honest keeper a retention ago,
read by a node whose clock was that far ahead, gives the very same cursor, and that reader must be told. The vain notice is the lesser harm.
