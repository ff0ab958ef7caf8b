# A failed read says nothing of a segment (N122)

**Found by** a model that tested disks.

**How it showed.** Three stores' logs gave `EIO` for three seconds. Each deleted its segment, and all 300 acknowledged messages were gone.

**Cause.** `salvage` put zeros in place of a page that failed, a rule made for bad sectors. The rebuilt index then had no rows and so no dates, and expiry took the segment for the oldest of all.
At a start the same zeros could pass for a torn tail, which is cut, or for a missing manifest.

**Fix.** `salvage` is gone. A read gives the bytes or an error, and only a short or missing file is a loss. A rebuilt index keeps the old one's dates, so no misreading can bring a file's expiry forward.

| option | verdict |
|---|---|
| Count a page as lost once it has failed for a minute. | It moves the edge to a longer outage. |
| Hide its rows, and keep the file. | A fellow that catches up meanwhile would get ready without them. |
| **Keep the rows, and fail what needs their bytes.** | Chosen. |

**The same mistake elsewhere.** Each of these took any error for an absence, and then wrote over the file or answered without it. They now stop the start or the command, through `durable::unless_absent`.

| file | what it risked |
|---|---|
| `state.redb` | [the ledger](a-failed-read-discards-no-ledger.md) |
| `node.key`, on a failed `stat` | a new key written over a stranger's, and `join` or `invite` writing over theirs |
| `usage.json`, `usage-by-place.json` | all users' usage |
| `known-stores`, `founding` | a node that takes a few stores for the network |
| `topic-times`, the time since which a node signs, the folder's label | a sender's order, a retry as a second message, a foreign log resumed |
| `trails/` | what IRC users had been shown |

The log of idempotency keys already stopped the start, and removes files only by their names' ages.

**Tests.** `each_kind_of_call_fails_for_a_while_on_each_kind_of_file…` and `a_segment_that_reads_as_zeros…` in the store, and `operator/failing_disks.rs` on real processes.

**Cost.** A node does not start while one of these files, a manifest or its last segment cannot be read.

## A sector that never reads again

Refusing alone would leave its messages on two disks for good, where the old rule had them copied. So the log notes the rows that failed, and after 5 s a ready keeper asks its fellows for just those.
A copy gets the original's arrival and date. The original leaves its index only once the copy has been read back. The wait decides only when that happens, and no answer.
Nothing is asked for while the log's last byte fails too, or a disk that takes writes and gives no reads would fill with copies.

`the_records_of_a_bad_sector_stay_listed…` and `a_store_replaces_what_it_can_never_read…` test it. A bad sector in a segment whose index must be built again still needs an operator, who moves the file away.

## A file that comes back

A segment that was missing, short or misread stayed lost though it was whole again. Its index now remembers its full length as a last hole, and the scrub takes it up again (`a_segment_that_was_away_short_or_misread…`).
