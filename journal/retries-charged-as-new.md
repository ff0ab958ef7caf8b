# Each retry was charged to the operator's disk allowance

**Found by** a tester of the fixes to quotas.

**How it showed.** With one store of three down for 23 s, a client retried 2 MB of messages under their keys. The other stores charged its operator 10 MB, and refused all its users for 30 days. Stamped retries did the same with no fault.

**Cause.** A store charged for every write that it proved, though its log keeps a message once.

**Fix.** The log says what each append added, and that is charged: a record, 64 bytes for a new arrival of one that it held, or nothing. The charge no longer waits for the proof. Otherwise a write whose view was fenced while the disk worked would be free, and so would its retry.

**Tests.** Both in the simulator's `retries.rs`.

**Cost.** A repeat takes none of the allowance, so only the ledger limits repeats. Nor is a publish charged where repair brought its message first.

Publishes that fail in an outage have [an entry of their own](failed-publishes-in-no-part.md).
