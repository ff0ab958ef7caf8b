# A reset frees no use of a link

**Found by** a model tester. After a restore, a spent link worked again if its user had been reset a retention before. [Giving back lost claims](what-the-users-log-cannot-mend.md) had caused that.

**Cause.** A claim counted as lost if its token was neither a device nor ended. A reset ends a device with no record of its own, and the network then forgets that device.

**Fix.** A claim is lost only if the log also lacks the user that it would have made, whom it keeps for good.

**Test.** `restore_reopens_link_of_reset_user`.
