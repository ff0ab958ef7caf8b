# A file that did not fit spent its reader's quota

**Found by** a tester, a model. With a quota of 2 MB, he opened a file of 4 MB. He got half of it, and then no page of any room.

**Cause.** Only uploads were compared with the quota as a whole.

**Fix.** Downloads go through [the same check](a-piece-gives-its-offset.md). The node knows each piece's offset from the message.

**Cost.** One who wants only the start of a file needs quota for all of it.

**Tests.** `download_spends_whole_quota`, and `files::a_file_is_refused_past_its_size…`, which now demands the refusal at the first piece.
