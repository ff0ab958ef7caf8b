# A reset in the old topic ends the token

**Found by** a model tester. After the backup of 0.4.0 was restored and confirmed, the token that `user reset` had ended worked again.

**Cause.** The node read the hash with its marker, and dropped both so as not to end the user.

**Fix.** It makes a reset of them, with a code that no link has. Her token and the devices that stem from it end, and she stays. A reset that is still owed at a start now goes to that topic too.

**Test.** `restore_revives_reset_token`.
