# Unsent messages and a reload

**First found by** the outside check of 4ed7657, in a browser.

**How it showed.** Messages typed in an outage vanished at a reload or a sign-out.

**Cause.** They lived only in the page's memory.

**Fix.** Each is written to `localStorage` when it is typed, and again with its stamp before its first try. A page that loads goes on with all that
it finds, in order. A sign-out asks first.

`sessionStorage` would have been simpler, but a sign-out in another tab could not have seen the messages, and a closed tab would have lost them.
So two tabs can hold one message. Each looks at the entry just before its first try, and a key covers two that look at the same moment.

At first a tab looked only when it loaded. One that was already open showed no trace of what a closed one had left, and its own messages overtook those. It now looks before each message too.
And a new tab reckons the time from its own greeting, which can be late, so its stamps could precede the saved ones. They now follow those.

**Tests.** `web/test/unsent.test.ts`.

**Cost.** The key costs the node a sync for each message from the page. If the browser's storage is full, a message lives only in its tab, which warns before it closes or signs out. A sign-out in another tab cannot know of it.

## After a crash of the browser

A tester of this fix killed Chromium just after "Stored", and opened the page ten minutes later. The message was sent again: its entry had reached the disk, and its stamp and removal had not.
An entry with no stamp that another tab left over nine minutes ago is now *Unconfirmed*. The cost is that one which really was never tried waits for its user too.
