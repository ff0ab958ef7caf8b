# `tail` exited while two keepers were down

**Found by** a tester of the clients.

**How it showed.** With two of five stores down, `ledgerpost tail` exited and advised a partial page, for which it has no option. In 4ed7657 it ran.

**Cause.** It begins with a page, and a whole page has since come to [need four keepers](reading-four-keepers.md). The stream that follows needs three.

**Fix.** If no whole page comes, it subscribes from now, takes a partial page, and warns if that is incomplete.

**Wrong guess: that it can ask for a partial page at once, and follow its cursor.** A tester of that fix started it while three stores restarted. Such a cursor leads far back, so old messages were printed as new.

**The fix's own bug.** Another tester got `739 734 735 736` from a busy topic. The stream gave what had come between its start and the page, which had only the latest of it. `tail` now reads on backwards to the stream's start, and passes over those messages (`tail_prints_nothing_older…`). That takes one more page in such an outage, or one for each 100 messages that came meanwhile.

**Tests.** `tail_starts_while_two_of_five_keepers_are_down` and `tail_prints_no_old_message_as_new…`. **Cost.** It starts 8 s late in such an outage.
