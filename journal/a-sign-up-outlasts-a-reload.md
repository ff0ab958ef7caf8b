# A sign-up outlasts a reload

**First found by** the tester `pages`, a model (N95, N103).

**How it showed.** A reload at *Keep this token* lost the account and its link. A fresh link in a used one's tab said "used up". After a sign-up, a new tab opened as the user who was remembered before.

**Cause.** The token was only in memory, the page listened for a new fragment only from the sign-in on, and the earlier token stayed.

**Fix.** The tab keeps the token under its code until *Continue*. The page listens from its start. A sign-up replaces the remembered token, and says so first.

**Tests.** `web/test/sign-up.test.ts`.

**Cost and limits.** A sign-up whose answer is lost still uses up its link.
