# Two new disks among wrong clocks made the third store delete its history

**Found by** a tester of the core.

**How it showed.** Two of three stores started on empty disks while all clocks were 40 days ahead, and the third 4 s later. Nine tenths of the messages, a minute old, were on no disk.

**Cause.** A store with no count began one at its wall clock once it had heard most fellows, and the two were each other's majority. The third then took their count, as if it had been down.
A store that had lost only its state began at its last message's date, which wrong clocks could have set too.

**Fix.** Such a count is neither told nor saved until the store has heard a fellow that has one, whose count it then takes if that is lower, or has heard all its fellows. A fellow that tells no count may have counted anything.

**Wrong at first.** A tester of that fix did the same at an upgrade from 0.1.0, where the sound store has no count either. It now tells when its newest message was stored, and a new disk begins no later.

**Tests.** `stores_that_lose_their_counts_among_wrong_clocks…`, `new_disks_do_not_outvote_a_log_that_has_no_count_as_at_an_upgrade`.

**Cost.** In a network that is new, or upgraded from 0.1.0, nothing expires until one store has heard all its fellows.
