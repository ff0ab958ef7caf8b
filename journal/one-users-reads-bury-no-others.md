# One user's reads bury no other's

**Found by** a model, from reading, while looking for N62's mistake in other calls. It was not shown on real nodes.

**Cause.** The engine's waiting reads were one stack. A call with an unknown short id reads the logs of all its user's rooms, so repeating it kept a thousand on top of anybody else's.

**Fix.** A read's place goes by how many its payer has. A short id is also found by range, where it was compared as text with everybody in the user's rooms.
And a call's memory now counts until the engine drops it, though its client has left. Those two have no test of their own.

**Cost.** None that was seen.

**Test.** `a_read_is_not_buried_under_anothers_earlier_or_later_ones`.
