# The page hid a refused file

**Found by** a tester, a model. A channel became one for announcements while a file was on its way. Its row vanished, as if it had been sent.

**Cause.** The rows lay inside the part that is hidden from one who may not post.

**Fix.** They have a box of their own.

**Cost.** None.

**Tests.** `failed_upload_is_hidden`.
