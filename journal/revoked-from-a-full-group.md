# A revocation in a full network stopped history

**Found by** a tester of the operator's tools, with no fault.

**How it showed.** Five stores were 85% to 95% full, and one operator was revoked. Up to 30 of 64 topics then refused pages, partial ones too, with "catching up; retry shortly", for as long as anybody watched.

**Cause.** Each remaining keeper had to copy the revoked store's share, and none had room. A full keeper answered reads only if its group had not changed.

**Fix.** It also answers, as *incomplete*, if fewer than three keepers of each earlier group have departed or are in doubt. Every message then has a copy on one of today's keepers, and such a read asks them all.
Otherwise the refusal says that the keepers have no room.

**Tests.** `full_stores_serve_whole_pages_after_one_is_revoked`, and `full_stores_serve_no_hole_after_one_is_revoked_and_two_have_lost_their_disks`.

**After a power cut** its disks were in doubt, and it refused pages until it had room. It need not reason from the disks, since it can look. A keeper that has found no room now merges again,
and copies only what no keeper holds. If that succeeds from enough sources, it answers as incomplete. The test is `full_stores_serve_pages_after_a_revocation_and_a_power_cut`.

**What is left.** If messages that only a departed store holds fit on no keeper, pages are refused until there is room. They may have been acknowledged.
