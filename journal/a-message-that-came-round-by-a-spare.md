# `CHATHISTORY AFTER` skipped a message that the named one had overtaken

**Found by** a tester of the clients' fixes, at 2% loss, in 4 of 900 visits.

**How it showed.** A reader named the last message of its channel, and never got an earlier one that the channel had yet to show.

**Cause.** The stream's source had missed that one, and got it from a spare. All who took it did so before the named one, and the source's later copy was dismissed as mere repair.

**Fix.** A copy counts as late at a keeper that took the named message without it. For the first 13 s, when there may be no copy yet, what a spare took in the second before counts too.

**Wrong guess.** That it needed a second's margin at every keeper, which would repeat much of each answer.

**Tests.** `it_does_so_though_lost_packets…`, `it_does_so_at_once_though_its_source…`.

**Cost.** A reader may get again what a home missed just before the named message.
