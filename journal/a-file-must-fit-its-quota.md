# A file must fit in its sender's quota before its first piece is stored

**Problem.** A user with 3 MB left uploaded 5 MB, was refused, and could then write nothing (`oversized_upload_silences_user`). Each piece was checked alone.

**Options.** A piece tells its file's size, but not its place in it. Checking that size at every piece would refuse the end of any file over half of what is left. A new field would miss existing clients.
A refund is wrong, since stores hold the pieces. So the node checks the whole size at the first piece, and remembers the file until it is sent or two minutes idle. Files that are under way count too.

**Limits.** Two files of exactly one size at once pass for one. After a restart the node checks the whole size again, so it can refuse the rest of a file that only just fitted. [Offsets](a-piece-gives-its-offset.md) have since ended both.
