# A size in a config has a ceiling

**Found by** `no_config_that_is_taken_makes_a_node_panic`, at seed 4. With `store.max_bytes = "9223372036854775807B"` a debug build panicked at its first charge. A release build would wrap, and so give a wrong allowance.

**Cause.** A size could be any `u64`, and the ledger adds shares of it to a gift.

**Fix.** `Size` counts anything above a petabyte as a petabyte, where it is parsed. Rates go through it too. It does not refuse, since a config that writes "no limit" as a huge number has run until now.

**Test.** `a_size_beyond_any_machine_counts_as_a_petabyte`, and that seed.

**Cost.** None.
