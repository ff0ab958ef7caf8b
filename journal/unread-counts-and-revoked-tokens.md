# Unread counts, and what a revocation leaves in the browser

## Unread counts

A laptop that opened the chat page before its network was up never counted what it had missed. Reading the code for
the whole kind found five ways to a wrong count. Each has a browser test that fails on the last release.

| wrong count | cause |
|---|---|
| lost | The one call that counts was never repeated for a topic that it refused. |
| lost | It was made after 3 s whether or not the streams were open, which left a gap between the two. |
| lost | Opening a channel marked it read, though it could show nothing. |
| read again | A cursor may give a message again, and nothing remembered which had been shown. |
| read again | Each tab kept its own place, and wrote it when it was hidden, over a later one of another tab. |

Retrying the call would have mended the first alone. The page now saves the place while the reader reads, with the ends
of the last 200 ids shown, and no tab has a place of its own. Saving on `visibilitychange` and before a sign-out is gone.

A time in place of the ids would be smaller, but would hide a message that a partition held up. A time remains only for
what lies above the rows that were loaded, which the reader has skipped by going to the newest.

## Revocation

Calling the sign-out itself was the first idea. It ends every tab and empties every account's entries, after asking. A
revocation cannot ask, so another account's unsent messages would be lost. The page now clears the same things for the
revoked token alone, whether it hears of it on an open connection or at the next load.

That at first made an unconfirmed message vanish from the screen, which an older test caught: the sender took the
emptied storage for another tab having finished with it. The entries now stay in the tab's memory.
