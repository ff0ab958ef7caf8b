# A newcomer gets the directory in packs

**Problem.** A cold start of 40,000 nodes took the median machine 83 s, and filled disks with a `state.redb` of 18 MB for each relay. The aim was 0.7 s of CPU a node, from 2.2 s with all its links.

A relay among 6,000 stores (`idle_relay`), in one profile of its first 8 s:

| share | cause | remedy |
|---|---|---|
| 41% | 24,000 signatures in batches, over half of it to decompress points | A store's listing and abilities now come in one batch, so its key is decompressed once. |
| 16% | 12,000 saves, 64 to a sync, at random places in the tree | A large first directory is saved once it is whole, in values of 64 KiB. Revocations are still saved at once. |
| 10% | encoding and hashing each signature for the batch, and again after it | A batch that passes marks its records as good. |
| 3% | a bucket's digest after each record, and a hash for each search | Digests are made when needed. |

The abilities' record repeated its store's credential. In a pack it does not, on the wire or on disk, and packs need no list of ids first. The record itself must stay: a store that goes back to 0.4.0 withdraws its abilities by replacing it.
A relay also no longer reserves room for its file to double.

CPU is counted 3 s after the first publish, with 98 links, in three runs beside the old build on a busy machine.

| | CPU seconds | received | `state.redb` |
|---|---|---|---|
| before | 1.21, 1.21, 1.11 | 4.5 MB | 17.9 MB |
| after | 0.81, 0.81, 0.73 | 2.7 MB | 3.7 MB |
| after, but from a node that has no packs; one run | 0.86 | 4.5 MB | 3.7 MB |
| after, in the profiled build, at other times | 0.72, 0.74, 0.77 | 2.7 MB | 3.7 MB |

The peak resident size rose from 57 to 62 MB. The entries' links, which come later, were not counted and cost what they did. **So the aim is missed,** and no cluster has run this.

## Not built

- **Checking a listing when it is first needed.** Signatures are now most of what is left. But the cells' size and every operator's share follow from all listings, so a node needs all before its first request.
  A forged one would shift those until it was found, and the directory would have to be able to take a record back.
- **Checking a whole directory in one batch** would save about 0.07 s, by counting additions, and stop the loop for seconds on a shared core.
- **Dialing on demand.** A node is ready 4 s after its start with any one link, so on a full machine it waits for the directory and not for its links.
