# A round is as large as the line carries

**Found by** a model, under stress (N51).

**How it showed.** With keepers at 1 Mbit/s, a stream that had missed 3,000 messages got 7 in two minutes.

**Cause.** A sweep asked for up to 4 MiB at once, gave that 2 s, and threw the late answers away. They filled the line for its next try.

**Fix.** A node learns how much to ask for at once (`client/history/portion.rs`). From the second large round in a row that is late, each cuts that to a quarter, down to one largest record. A quick one adds what it brought.
Late is 800 ms more than the quickest round: against a fixed time, a long path looked like a slow line. At the least size, a stream waits 4.5 s for its keepers.

**Tests.** `a_stream_catches_up_from_keepers_with_slow_uplinks`: 7 messages before, and now all in 44 s, or in 141 s at 320 kbit/s. The script is `stream_never_catches_up`: all in 43 s.

**Cost.** A dead or slow keeper can also cut the size, for all of the node's reads. It is back at a full round after two quick ones, and at full width after about seven.

**Left.** When the keeper that sends the records is late, a spare's list can complete the round. The records are then fetched again, so a slow line still carries much twice.
