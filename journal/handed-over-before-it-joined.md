# A store that had never joined said that it had handed over

**Found by** reading the code.

**How it showed.** A successor that waited for its serial had `handed_over: true` in its status, which the manual gives as the sign that a store may be switched off.

**Cause.** The flag meant only that the store was not in the ring and kept nothing.

**Fix.** The store must also be leaving, or revoked.

**Test.** `a_successor_that_waits_for_its_serial_does_not_say_that_it_has_handed_over`.
