# A node reads each of its revocations once

**Found by** the testers `operator`, `chat` and `guards`, all models (N54, `sign_ups_use_up_the_allowance`).

**How it showed.** Some thousands of sign-ups or revoked devices spent a relay's allowance for history. All its users were refused, and after a reboot no token was admitted.

**Cause.** After each revocation the node read its whole topic of revocations again.

**Fix.** It keeps its cursor, through failed rounds too, and publishes only the end of its list. It looks through all only to renew them. A spent allowance for history no longer stops the publishing.
One user could also fill the topic for nothing, so a new device costs 512 bytes of their quota for publishing.

**Test.** `a_revocation_reads_and_publishes_none_of_those_before_it_again` (1,225 messages were read for 50, now at most 50), and `devices_count_in_their_users_quota_and_can_always_be_revoked`.

**Cost.** A user who is past their quota can add no device. A topic that the network loses is filled again within an eighth of the retention, or at a start, where it was six hours.
A start still reads the whole topic once.

**Wrong at first.** A round took its list after its read, so it could publish into an outage that had begun since. A test that counts publishes then failed in one run of three.

**At scale,** on a debug build with five stores: after 50,000 revoked devices the relay had received 23 MB in all. No page of a bystander was refused, and it was ready within a second of a start in doubt.
A run of sign-ups reached 48,000 in its 25 minutes, with 146 MB received, no page refused, and a start of 3 s. Sign-ups slowed as accounts grew, with the rooms' thread busy. That was not profiled.
