# A reused key was acknowledged for a payload that was stored nowhere

**Found by** a tester of the clients, with no fault.

**How it showed.** `pay 26920 EUR to bob` and then `pay 46886 EUR to bob` were sent with one key. The second got `201`, a new id and three stores, and was in no history.

**Cause.** A retry was known by four bytes of its payload's digest, and then answered from memory. 47,000 hashes found that pair.

**Fix.** The digest has 16 bytes. A key from an earlier release's file still has four, so its retry is always sent to the keepers.

**Test.** `a_key_is_never_acknowledged_for_another_payload`.

**Cost.** A key takes 34 bytes of memory and 36 of disk, where it took 22 and 24. The files' format is 2.
