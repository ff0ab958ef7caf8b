# A former moderator stayed approved after his removal

**Found by** [the plain model](a-community-beside-a-plain-model.md), in 4 of its first 400 seeds.

**How it showed.** A moderator left, came back as a member, and was removed or banned by another moderator. He could join again, or once unbanned, and write, though the entry was `closed`.

**Cause.** A grant that only its holder had ended counted as an approval. A removal ends only grants below its author's rank, so his old one was left.

**Fix.** It counts only if it was made after all his removals.

**Tests.** `a_removal_ends_the_approval_of_one_who_had_stepped_down…`.

**Cost.** Nodes of 0.5.0 still take him for approved.
