# A damaged room dropped others' reads

**Found by** a model, when `a_damaged_row_stays_and_costs_at_most_its_own_room_or_account` failed in one run of four: a user's page came, and her `me` got `503`.

**Cause,** by reading. An engine that meets a damaged row is dropped with all its calls, and another is opened without that room. A call of another user in that round failed.

**Fix.** A call that only reads is given to the next engine, within its own deadline. A write still fails, since it may have taken effect.

**Test.** That one, which meets the race only now and then.
