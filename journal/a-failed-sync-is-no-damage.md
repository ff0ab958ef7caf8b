# A failed sync is no damage

**Problem.** With the first sync of `state.redb` failing on three stores at once, as on shared storage, all six signed balances rolled back.
Opening the file writes and syncs it. Any `EIO` from that counted as damage, a rule that was added for unreadable sectors, and the sound file was moved aside.

| option | |
|---|---|
| Tag each error with the call that gave it, and count only reads | It depends on how redb passes an error on, and the node would not start while syncs fail. |
| **Let a copy in memory decide** | Chosen. That path existed for full and read-only disks. In memory no write or sync can fail, so only the contents can. A page that cannot be read is left as zeros for the checksums, so a read that fails once is forgiven too. |

A node that starts from the copy treats its folder as after a power cut, and its first save writes the whole file again.

**The other places that set data aside** were read for the same fault. The log counts `EIO` as a loss only in `salvage` and `Fault::reading`, which both follow a read. `known-stores` and the usage files
are ignored only when they cannot be read, and an unreadable `users.json` stops the start.
