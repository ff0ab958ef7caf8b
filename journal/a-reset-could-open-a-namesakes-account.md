# A reset could open a namesake's account

**Found by** a model tester. Two users who signed up as "Sam" were `Sam-` and eight digits in `user list`, and a name that is not Latin was `x-`. Nothing that people see in rooms had those digits.

**Cause.** A user's name comes from her token, and rooms know only her account.

**Fix.** `user list` and `user reset` give the account's id and its present name. The command prints a whole link, with the node's address, and the page says whose it is before it is used. A spent or mistyped one is no longer called a sign-up link.

**Test.** `reset.test.ts`.

The name in the link is the command's word, which the node does not check. It guards against a mistake, since whoever has the link has the account anyway.
