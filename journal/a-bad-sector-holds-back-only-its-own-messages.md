# A bad sector keeps only its own messages from being copied

**Found by** a model that tested the fix for [failed reads](a-failed-read-deletes-no-segment.md), which caused it.

**How it showed.** Two of three stores lost their disks, and the third had one bad sector. Up to half of its 239 readable messages stayed on that one disk, also after `give-up`.

**Cause.** One unreadable record fails a whole fetch. The merge dropped the source at once, and each new merge asked for the same batch.

**Fix.** A failed fetch that no other source could answer is asked again in halves, down to single records. The source is dropped when nothing else is left to do, so it still does not count as merged.

| option | verdict |
|---|---|
| The log leaves the record out of its answer. | Fellows would get ready without it, also after a fault of a few seconds, and serve a hole as whole. |
| **Narrow the fetch down, and drop the source last.** | Chosen. It needs no change to the wire. |

**Test.** `a_bad_sector_under_a_last_copy_keeps_no_other_message_from_being_copied`.

**Cost.** Up to 1,024 failed fetches in a merge, after which a source is dropped as before.

**What is left.** The emptied stores still wait for the unreadable message, so the group refuses until the sector reads or its operators run `give-up`. [A later fix](a-loss-is-inherited-and-ends-with-one-copy.md) narrows that to the reads of one topic.

**A wrong guess.** That case passed at first, but so it did without the fix: small fetches read the page cache by a raw system call, which goes round the preloaded fault. On tmpfs they cannot.

**The test was wrong at first,** and failed in 17 of 40 runs under load. Its fault was at one offset of every file in the log. When the log had begun a second segment, there were two bad sectors, and rightly 28 of 30 messages were copied. It now names one segment, and has the same bound: 0 of 40 fail. The guess had been a source that the merge drops too soon.
