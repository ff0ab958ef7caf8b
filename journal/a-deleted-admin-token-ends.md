# A deleted admin token ends, though no other can be written

**Found by** a tester, a model, as a lead.

**How it showed.** When the new `admin.token` could not be written, as on a full disk, SIGHUP left the leaked token working.

**Cause.** A reload that fails changes nothing.

**Fix.** If the token's file is gone, that token is revoked all the same. The node has no admin until a reload succeeds.

**Test.** `a_deleted_admin_token_ends_though_no_other_can_be_written`.
