# A new store among wild clocks

**Found by** the random trials (seeds 3002290 and 3001773 on e089ff1).

**A copy that would expire after an hour.** A store joined while its clock and its neighbours' were decades behind. It had heard two fellows' counts, but not most, so it dated a publish by its own clock.
Once it had heard most, the unheard ones and its own low count still capped the date. Its count then passed that date as soon as its clock was right.

Now a message is never dated before the count that two fellows have told of. A store that has heard neither those nor most, and whose clock is plainly behind the arrival clock, takes no publish.
That costs such a store a round trip or two after its start.

**`expired` in vain.** A young network shows that nothing has expired by its *dawn*, the earliest date of any message. Each store put its first clock reading in, so one that began 40 days behind made the network seem 40 days old for ever.
The dawn now takes only dates that a store has given, or would give once it has heard most fellows.

**Tests.** Both in `sim/tests/sim/expiry/newcomers.rs`.

**A date before the keeper's own clock** (the trials, with only faults of clocks, disks and expiry). The counts were behind after an outage, and one store had last heard most clocks while they were wrong.
It dated a slow sender's message by the count, and its fellows then made the outage up. That could cost the message up to a day.
A date is now no earlier than the keeper's own clock, as far as most clocks have borne that out within a retention. The test is `a_message_from_a_slow_clock…` in `keeper/retention/tests.rs`.

**Wrong guess: that the keeper's own clock alone would do.** A tester of the fixes found that one fast store then kept messages after its fellows, and streams took those for new (`a_minority_of_fast_clocks…`).

**A restart some minutes behind** (seed 4004913 on f936226). Until it had heard its fellows, such a store dated its own publishes by its slow clock. The margin covers that only for a retention of over a week.
It now dates them by the arrival clock, up to 15 minutes ahead of its own. The test is `a_store_that_restarts_minutes_behind…`.

**A pause beside a slow clock** (the trials). A store counts at most 5 s of a pause, and carried its fellows' last counts forward by as little once the first of them had answered. For dates they now go on by all the time that has passed.
The test is `a_store_with_a_slow_clock_dates_by_its_fellows_after_a_pause…`.

**A restart or a pause after an outage of all** (the trials, with only faults of clocks, stops and expiry). The counts were behind by the outage, and a store with a slow clock dated by the first two that it heard. They later made the outage up, so its copy went that much early.
Until it has heard most clocks, a store now dates by the latest that two fellows show, up to 30 days ahead. Two fast clocks can thus have a moment's messages kept longer. The test is `a_store_with_a_slow_clock_dates_by_its_fellows_clocks_after…`.

**A count and two clocks that were weeks behind** (seed 6010455). A store had begun its count by a wrong clock, and heard one fellow, whose count was right and whose clock was not. One fellow's word moves a date by at most a retention, so the copy was still dated early.
While the arrival clock bears such a word out, the store now takes no publish until it has heard more. That can refuse publishes beside one wild count, if about half of the fellows are silent. The test is `a_store_whose_count_and_clock_are_weeks_behind…`.
