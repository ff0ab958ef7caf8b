# Two directories with one digest

**Found by reading.** A member chooses its own records, and about 2^32 tries find two that give a bucket, or the whole directory, the same 64-bit digest. Nodes that held one each would never compare them, and their groups would disagree. No such pair was computed.

**Fix.** Digests are 256 bits inside a node. Those of buckets are salted with the pull's number before they are cut to 64. Neighbours whose groups disagree for 10 s pull whatever the versions say.
The test, `directories_that_were_made_to_have_one_version_are_still_compared`, plays the peer's part of such a collision.

**Records' ids** had 88 bits of hash, so about 2^44 signatures would have found two records with one id. They have 160 now (`two_records_whose_hashes_agree_in_128_bits_are_told_apart`).
Ids are worked out and never stored, and the old id is the start of the new, so a stored directory opens and ranks its records as before.

**Cost.** Nine bytes more for each record, in memory and in an offer. An offer holds 9,216 ids where it held 12,288, and so does the largest bucket that a pull can bring.
