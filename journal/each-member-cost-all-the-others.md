# Each member cost all the others

**Found by** the stress tester, a model (N114, `lost_accounts_stop_all_rooms`). With 20,000 members of a community, a node that had lost `accounts.db` refused all rooms for 79 s. Health said `200`, since no single round was long.

**Cause.** Seating an account had the room look for keys, and so scan its whole log, though a public room has none.

**Fix.** Only a private room does. A new user was then served from her first call, 5 s after the start, and none took over 0.25 s.

**The same kind elsewhere.**

- Each join had the node look at every member twice: for whether the room had closed to them, and for who pays for its stream. The second thousand joins took 2.5 s, and the ninth 16 s. The first now follows only a new verdict. The second waits 20 µs for each member if there are over 1,000, so one who has left can pay for a second longer.
- An account without its list of rooms was taken to have left them, and so was owed a row for each message that came until it had that. No cursor moves meanwhile, so nothing is owed.
- Presences that were due at once each got a job, which took its turn alone and scanned the log. They now wait in a queue, and 32 go side by side. Only one member's job renews what is the room's.

**What is left.** The accounts' keys are derived in one turn at that start, which took 1.5 s for 20,000.

**The case** keeps its data in memory now, since its set-up makes 40,000 commits. In one run of five its node did not start again, and its log was not kept. The likely cause is that the killed one still had the folder's lock 0.3 s later. A kill now waits for the end, and five more runs passed.

**Tests.** `a_member_who_comes_to_a_node_costs_no_pass_…` and `presences_that_are_all_due_at_once_…`.
