# `CHATHISTORY AFTER` missed late messages on a topic with chapters

**Found by** the outside check of 4ed7657.

**How it showed.** A reader named its last message, which lay in a chapter. A message from a slow clock then went to the home, and the reader never got it.

**Cause.** Such a reader's marks are the named message's arrivals. Each part looked for that message by itself, and in a part that lacked it nothing counted as late.

**Fix.** The part that has the message says when it arrived. The page then begins again with that time, for the home and for each chapter that closed after it.

**Test.** `a_reader_that_names_its_last_message_gets_the_late_ones`.

**Cost.** The first page of such a reader reads its parts twice.

## One part overtakes another

A tester of the clients then found that a reader who named its last *live* message missed others, in 4 of 250 visits. A stream's home and chapters do not keep step, so it had not had all that arrived before.

What arrived in the second before the named message now counts as late too, and may be a repeat (`a_reader_that_names_a_live_message…`). Five seconds, after which a stream says that it is held up, were tried first.
They closed the gap, and gave so many repeats that the first test failed. [Two kinds of reader](two-kinds-of-named-message.md) later settled that.

That test left the overtaking to lost packets, and later failed its own check that some had occurred: in each of its three seeds the stream gave all 900 messages, in order. It now ends its traffic by holding back the home's part of the stream, so that a chapter's message overtakes one there.
