# Reports that were sent together passed their limit (N94)

**Found by** a tester, a model.

**How it showed.** One member had 60 reports open.

**Cause.** They were counted as a call came, without those that waited for their turn at the log.

**Fix.** The job counts them once it has that turn, from a listing of the messages that its account has reported.

**Tests.** `reports_at_once_pass_their_limit`, `reports_that_have_ended_displace_none…`.

**Cost.** A report also reads the room's messages to their end. Reports that cross through two siblings can still pass the limit by one each.
