# IRC said `THROTTLED` of messages that were stored

**Found by** a tester of the clients, with no fault: 128 of 3,043 such messages were in history.

**Cause.** Each keeper judges an operator's allowance alone, so one can take what the others refuse. The API says that any `429` may have been stored, but IRC's page said so only of two other codes.

**Fix.** Such a refusal says that the message may have been stored. The code stays, since a peer past its limit is promised an explicit one. A refusal for the user's own rate or quota still means that nothing was sent.

**Test.** `a_message_that_keepers_refuse_for_the_allowance…`.

**Cost.** None.
