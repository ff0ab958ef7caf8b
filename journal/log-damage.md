# Telling a torn tail from damage

**Problem.** A log that stops at its first bad checksum treats one flipped bit as a crash. It drops
every acknowledged record after it, and then vouches for its disk to other keepers. A log that calls
every bad checksum damage has the opposite fault: after a power cut across the network no disk
counts as whole, and each store waits for all of its fellows.

The options were reasoned about, and only the last two were built.

| option | verdict |
|---|---|
| any good frame after a bad one means damage | wrong: the sectors of one unsynced batch reach the disk in any order |
| sync a commit mark after each batch | exact, but two syncs for each acknowledgement |
| flag the first frame of each batch | free. A batch is written only after the last was synced, so the flag proves all before it |
| a manifest of lengths, once a second | off the append's path. It covers the last batch, and files that are short or gone |

What stays unknown is damage to the last batch within a second of a crash. The store's last arrival
is then behind what its fellows saw, which they check anyway.

**One cure.** My first plan kept a set of dead records for each segment. Every query and cached
summary would have had to consult it, it would have had to be saved, and a zeroed segment would
have made it huge. Instead, any fault in a segment rebuilds its index from the frames that are
whole. A bad record, a bad index block and a short file take one path, and queries know nothing of
damage. It costs a read of up to 64 MiB for each event, during which appends go to a new segment.

**Failed syncs.** Linux marks pages clean when their write fails, so they can still be read and a
second sync succeeds. The log therefore cuts a failed batch off. If the process dies before it can,
the next start reads frames that are not on the disk, and would confirm a retry as already held.
So a start writes the last batch again before it syncs.

**Stepping over damage.** A sender chooses a record's bytes, and could put a well-formed frame inside
one for the search after a bad frame to find. Each checksum therefore depends on the frame's place.
That stops accidents and misplaced writes. A sender who guessed the segment and the offset could still plant
one, until [segments got secret numbers](planted-frames.md).

**The count is saved.** Otherwise a restart between a loss and its repair would present a disk with
a hole as whole. The log cannot know when repair is complete, so the count stays until what was lost
would have expired.

**Evidence.** The model test passed 3,000 seeds of power cuts, failed syncs and full disks with no
false damage, and 200,000 mutated disks opened with no panic or wrong record. It passed at the first
run, which proved little, so six faults were put in on purpose: no sync of the folder, no rewrite at a
start, no undoing of a failed write, ignoring the batch flag, a stale summary after a rebuild, and a
tally group one block too wide. The tests caught five. The sixth needed a span that ends in the
first block of a group, and now has a test of its own.

## Each event

| event | what happens |
|---|---|
| An append returns. | Its batch is on disk, by one write and one `fdatasync`. |
| The node crashes or loses power. | The unfinished batch is cut at its first bad frame. This is not damage. |
| A write or sync fails. | The batch fails and its bytes are cut off. Reads go on. |
| A read fails. | The request fails, or the start does, and nothing is dropped. This is not damage. Records that still fail after 5 s are copied from fellows, and `status` counts them as `unreadable` until then. |
| A record is damaged, or a segment is missing or short. | What is gone counts as damage. The file is kept until all that it held would have expired, and is taken up again if it becomes whole. |
| An index is damaged, missing or unreadable. | It is built again from the segment. |
| A file is a symbolic link. | It is followed, and one that leads nowhere is a failed read. Expiry removes only the link. |

A scrub looks for damage, at 4 MiB/s after a start and then at 18 GB a day. The damage count in `status` returns to zero at the first start after all that was lost would have expired.

**A log that is emptied or restored by itself counts as damaged,** even after a power cut. The file `data/log-end` follows each append, is synced within a second, and names the very file that takes the appends.
So after a power cut, move `log/` to another disk only once the store has run and stopped again.
