# A revocation counts on no store whose disk has failed

**Found by** a model that tested [the roll call](a-roll-call-before-a-revocation.md).

**How it showed.** One of four stores' disks failed, and another store was revoked. No publish was taken from then on.

**Cause.** A store said that it stays unless it was leaving.

**Fix.** Nor does it while its disk fails or hangs. A full one still counts, since its operator can add room.

**Test.** `revoke_counts_a_failed_disk`: 16 of 16 publishes are taken, where none was.

**Cost.** Such a revocation waits for a sound third store. A store on 0.3.0 counts whatever its disk does.
