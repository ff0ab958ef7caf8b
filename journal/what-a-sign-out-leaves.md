# What a sign-out leaves

**First found by** the outside check of 4ed7657, in a browser.

**How it showed.** A new account with an old name opened the old account's private channels, whose names had stayed in the browser.

**Cause.** Entries were filed under the user's name, and outlasted a sign-out in the clear.

**Fix.** They are filed under a 32-bit mark of the token, and a sign-out removes them. Removing alone would lose a private channel's only key, so a copy is
kept under AES-GCM with a key from the token. It is written after each change, since the console, which lacks that token, signs the chat page out too.

With the browser's storage full, *Sign out* did nothing, since it could not write its count; it now makes room first. And joining a channel opened the first one in its place, usually the public `#lobby`. That is now refused with the reason.

**Tests.** `web/test/accounts.test.ts`.

**Cost and limits.** A new token starts with no channels. A tab that is closed without a sign-out leaves the names readable by the browser's tools.
Entries from earlier releases name no token, and go to the first account of that name that signs in. The mark and the copy both allow guesses at a weak `api.token`.

## Two races at a sign-out

The test of tabs that sign out together failed 4 times in 35 on two busy cores, with a crash in Chromium's debugging session. With the page before Markdown it failed none in 28.
A sign-out changes several keys, and the other tab began a reload for each. With one reload, 110 runs had no crash.

One of those failed otherwise, and its output was lost. Reading then showed that a tab noted the count of sign-outs only once it had connected, so it missed one that came meanwhile, and stored the token again. It now notes the count first.
