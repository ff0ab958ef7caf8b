# `CHATHISTORY AFTER` took repaired copies for late messages

**First shown by** the outside check of 4ed7657, where it made a reader of IRC's history loop.

**How it showed.** A home was down while 400 messages came, and copied them on its return. `AFTER` the newest then gave them all again as late, each time it was asked.

**Cause.** A reader that names a message has that message's arrivals as marks, and nobody vouches for what it has had. Whatever reached any keeper later was late, and so was every copy.

**Fix.** A message that really came later is late where it was published, and a read meets two of those three keepers. So one that is listed only as a copy is left out.
If fewer than two keepers had the named message from its publisher, the group was taken to have changed, and copies went by their dates. [That guess has gone](after-through-a-fast-topic.md).

**Test.** `copies_that_a_home_has_made_since_the_named_message_are_not_late`. It costs nothing.
