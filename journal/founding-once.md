# Three stores took themselves for the whole network

**First found by** the outside check of 4ed7657.

**How it showed.** An emptied first node and two newcomers reported ready, served every topic as empty and complete, and acknowledged publishes that the real keepers never saw.

**Cause.** A node counted as informed if it had no bootstrap address, or agreed with any peer, even on an empty directory. It then listed itself, and at three stores stopped dialling.

**Fix.**

- `join` signs a founding record for one node. `found` writes a ticket for that, which `join` deletes. A directory counts only if it has that record or a listing, so networks of earlier releases go on.
- Every node keeps the directory beside its key too. Three stores on old folders from when they were the whole network therefore know better.
- Stores go on calling bootstrap addresses that no listing names, so an emptied relay that everybody joined through is found again.
- The refusal for too few stores no longer says to start more.

| option, only reasoned about | why not |
|---|---|
| the node with no bootstrap address founds at its first start | The first node's replacement, at the same address, would found again. |
| the right to found inside the founder's invitation | A restored backup has it again, and the first node may be an invitee's. |
| only a count of listings beside the key | A listing that only this node had seen would make it wait for ever. |

**Wrong at first.** A newcomer waited on a silent link to its bootstrap node, which had restarted and met the network meanwhile. Random churn found that. A node that knows under three stores now pings the links that it dialled.

The founding record was first kept in `known-stores`. A backup made after `join` then began a second network, and so would a first node that could never replace that file.
It is now in the data folder, which nobody backs up, and is deleted at three stores. It moves along if `data` is changed before the first start.
A backup of the whole folder still did it, and so did one of the ticket. Both files now name their own inode and time of birth, so a copy is known.
A backup from when there were two stores had their listings in its state, which counted as founded. Only the first node now starts from such a directory.

Two stores on old directories that met each other never found a new key at their bootstrap address, since they had a store listed there. A store that lacks a keeper now calls listed addresses too.

**Tests.** `newcomers` in the simulator, and `operator/founding.rs` on real processes.

**Cost.** One more file and thread for each node. The file is rewritten after a change, with a pause of 50 ms for each store. A first node on another machine needs `--first`, and cannot be copied elsewhere before there are three stores.

**What is left.** A node whose whole folder is restored, `known-stores` included, knows only what that copy knew until another node reaches it.

## A disk that is rolled back whole

**Found by** reasoning, and shown with hard links. No byte tells such a disk from the first start, but the machine's memory has moved on.

**Fix.** At three stores the node leaves an empty file in `/dev/shm`, named after its founding. That one never counts again (`nor_does_a_disk_that_is_rolled_back…`).

**Undone.** A founding that was a day old did not count either. The outside check then failed `a_founders_clock_is_two_days_ahead`, and a node that was set up on Friday did not found on Monday.
Both are far likelier than the rollback, and look just like it. Binding the founding to one boot was only reasoned about: every power cut before the third store would need an operator.

## The founding names the boot

**Problem.** A snapshot on a machine that has restarted since is a first start after a reboot, in all that the node can see. It founded a second network.

**Fix.** `founding` holds the kernel's id of the boot, and counts only in that one. Afterwards the node waits, and health and the log name `ledgerpost begin`, which writes the file anew.
That command also replaces the advice to delete a copied first node and set it up again. It refuses once the node has `known-stores`.

| option | why not |
|---|---|
| Turn the note in `/dev/shm` round: `join` makes it, and the third store removes it. One mechanism in place of two. | `join` and `node` in two containers share no memory, and a logout removes a user's files there. Both would stop an ordinary first start. |
| Compare the file's birth with the time of the boot. No new format. | It goes by the wall clock, like the rule that was undone above. |

**Nearly missed.** The packaged unit had `ProcSubset=pid`, which hides the boot's id, so a packaged first node would never have begun. No test runs systemd; it was found by reading the unit.

**Cost.** A power cut before the third store needs the operator. So does an upgrade then, since an earlier release's file names no boot.
