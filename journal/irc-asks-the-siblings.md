# IRC's login asks the siblings

**Found by** a model tester. A token that one sibling had just made was unknown at another's IRC login.

**Cause.** The login only looked the token up, where HTTP first reads the log for a stranger.

**Fix.** The connection awaits the same admission before it obeys a command that shows a token.

**Test.** `siblings_irc_refuses_new_token`.
