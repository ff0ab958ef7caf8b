# Revocations in the network

**Problem.** Three restores revived a token: a disk rolled back whole, a plain copy of 0.1.0's folders, and an old `admin.token` on a new machine.
[The earlier fixes](revoked-tokens-after-a-restore.md) all infer a restore from the files, and in these three no byte on the machine is newer than the backup.

**Decision.** Store the fact off the machine. One round reads the node's own topic whole, adopts what the disk lacks, and publishes what the topic lacks or has held for an eighth of the retention.
Nothing says what is owed: each start works that out again, so no file can be stale about it.

A start is in doubt unless `/dev/shm` has a digest of the very revocations that are on the disk. In doubt, tokens get `503` until one round has read the topic.

| question | chosen | lost, and why |
|---|---|---|
| What the note holds | A digest | The hashes would need no network within one boot, but would be a third copy of the list. |
| The first start, which looks like a restore | `join` leaves a note for the new key | With no exception, a founder could not add a user over HTTP before the third store, and every node of a cold start would retry a read. |
| The admin in doubt | May read the node's figures. Commands add a secret from the data folder, and may do all. | Refusing all is a deadlock: after a power cut `give-up` may be what makes the topic readable. Trusting loopback trusts everybody behind a proxy. Admitting the admin lets a replaced token create users. |
| What `revoke` answers | `204` as before, after waiting up to 2 s for the network. The status has `revocations_owed`. | `202` when owed would break programs during an outage. |
| Retries | After a tenth of the time spent so far, from 0.1 to 30 s | Doubling can keep users out for as long again as the outage lasted. |

**What the test on real processes found.** It restarts three stores with a retention of 20 s, revokes, waits until that has expired, and restores. The token came back as far as the old guard.
The node had read the retention in its first second, when the stores still agreed on 30 days, and then rested. Rests now begin at a second and double, up to six hours. A node with no revocations reads once.

**Wrong at first: refusing at once.** Seven tests that connect a client just after a start failed, as any such program would after a reboot. An HTTP request or a WebSocket now waits up to 8 s for the read, and the tests are unchanged.

**What is left.**
- A replaced admin token from a backup can read the status, peers and metrics while the node is in doubt.
- A node that is off for most of a retention finds the topic empty, so the old detection of restores stays. The same holds for up to six hours after the retention is cut sharply.
- A folder that was set up on one machine, run on another, and then started on the first with no reboot between, passes for new.
- A node whose topic has lost three keepers admits no user after a reboot until its operator confirms.
