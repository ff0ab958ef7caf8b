# A new user inherited the idempotency keys of a revoked one's name

**Found by** a tester of the clients' fixes.

**How it showed.** For 10 minutes, the new user's key got `400`, or with the same payload the receipt of the other's message.

**Cause.** A key was hashed with the user's name.

**Fix.** It is hashed with the token's hash. Users whom an earlier release created, and the admin, keep the name, since the hash is also the message's salt and a retry across the upgrade would be doubled.

A tester of that fix found the same of a user's use of their quota, after a crash. It is now filed in the same way.

**Wrong guess.** That the salt ruled out any fix. It does so only for existing users.

**Tests.** Those matching `a_new_user_of_an_old_name`.

**Cost.** One more field in `users.json`. Somebody whose user is made anew between a try and its retry sends two messages.
