# Subscribers that withhold receipts

**Found by** reading the code.

A relay pays its source only for what some subscriber confirms. So it was suspected that subscribers who confirm nothing could get an honest relay throttled.

The reservations do pile up. With eleven such subscribers and 25 messages of 60 kB a second, each relay had about 59,000 units reserved with its source, near half its hard limit, and each lapsed after 40 s.
But no honest link was throttled, deferred or blamed at 60 a second either (`subscribers_that_withhold_receipts_hold_up_no_honest_relay`). Nothing was changed.

Not tried: new identities that take turns, or many topics through one relay.
