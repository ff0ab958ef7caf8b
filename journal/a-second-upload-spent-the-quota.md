# A file that was sent again spent its sender's quota

**Found by** a tester, a model. With a quota of 3 MB, she cancelled a file of 2 MB past its middle and sent it again. The node took pieces until the quota was gone, and then refused her texts too.

**Cause.** Any piece that named the same size passed for the first upload's, unchecked, until twice that size was stored.

**Fix.** [A piece gives its offset](a-piece-gives-its-offset.md), and offset 0 begins a new file. Every piece is checked, so even a client without offsets stops short of the quota.

**Cost.** Our clients need a node of this release to send files.

**Tests.** `second_upload_spends_whole_quota`, and `files::no_upload_uses_a_quota_up…`.
