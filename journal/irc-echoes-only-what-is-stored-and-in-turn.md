# In a room, IRC echoes only what is stored, and overtakes only after a notice

Both were found by the tester of clients, a model.

**An echo for a refused message** (N84, `irc_room_echo_without_three_copies`). With a store down a send was refused, but the updates brought the message, and it was shown as any other. That line is what a receipt looks like.
A connection now remembers its refused sends that may be stored, and shows such a message as the notice that `#` channels give. The test is `a_refused_message_that_two_stores_hold_comes_as_a_notice_and_not_as_an_echo`.

A refusal does not tell the message's id, so it is known by its room, author, text and time. The cost: the same text from another of the user's devices, within 10 s of the refusal, can come as that notice.

**An echo ahead of a backlog** (`irc_room_echo_overtakes`). An echo waited for four parts of the updates, and then went ahead of 2,000 messages in silence.
It now goes behind a notice that messages are held up, and another follows once the updates have reached it. Reading on without a bound (*reasoned*) would hold the whole backlog in memory. The test is `an_echo_goes_ahead_of_a_long_backlog_only_after_a_notice`.
