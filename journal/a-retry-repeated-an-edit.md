# A retry repeated its message's edit

**Found by** a tester, a model.

**How it showed.** A send was retried after its message had been edited, and IRC showed the edit again.

**Cause.** An edit is signed anew after such a retry, so that stores do not drop it before the message. Readers told of every new edit.

**Fix.** `updates` leaves out an edit or a reaction that only repeats the version before it. That covers the renewals at half the retention too, and those by nodes of 0.5.0.

**Tests.** `retry_repeats_an_edit_in_irc`, `a_retry_does_not_tell_of_its_messages_edit_again`.

**Cost.** One lookup in an index for each edit or reaction that `updates` looks at.

**First guess,** to renew only if the retry is really published, would have mended the script and not a retry after a restart.
