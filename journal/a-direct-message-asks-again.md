# A direct message asks again

**Found by** the testers `public`, `user` and `pages`, all models (N36, `direct_messages_to_one_who_left`). Messages to one who had left a direct room looked sent, and reached nobody.

**Cause.** Only `direct` sent a request, and no client calls that for a room that it has.

**Fix.** A `send` also sends one while the other is out: once after each leave, and again after a third to a half of the retention. Accepting it shows the messages.
Its id follows from the leave and the time, so the repeat after a restart stays declined.

**Cost.** One publish for each request. One who has declined can be asked once more in each retention while the other writes on. `ignore` ends that.

**Test.** `joining::a_direct_message_to_one_who_has_left_brings_them_one_new_request`.
