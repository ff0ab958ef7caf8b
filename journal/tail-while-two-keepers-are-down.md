# `tail` exited while two keepers were down

**Found by** a tester of the clients.

**How it showed.** With two of five stores down, `ledgerpost tail` exited and advised a partial page, for which it has no option. In 4ed7657 it ran.

**Cause.** It begins with a page, and a whole page has since come to [need four keepers](reading-four-keepers.md). The stream that follows needs three.

**Fix.** It takes a partial page, and warns if that is incomplete. Its cursor skips nothing.

**Test.** `tail_starts_while_two_of_five_keepers_are_down`. **Cost.** None.
