# Reading the notifications can erase one

**Found by** CI, on a loaded machine.

**How it showed.** The web test of a push waited in vain for "Bob: Would like to write to you". It failed 2 of 64 repeats, and in both the push had reached the mock service.

**Cause.** The test polled `getNotifications` while the worker showed the push, and Chromium then loses it for good. It seems to save a notification before it displays it, and to erase at a read those that are not displayed. With no push at all, 31 of 80 were lost beside a loop of reads, and 0 of 80 without.

**Fix.** The test has the worker's `showNotification` and its own reads take one lock. Its assertions and limits are the same.

**Tests.** `web/test/notifications.test.ts`. With no pause between its reads, it passed all 16 runs that were let finish.

**Cost.** None: the product is unchanged.

**Wrong guesses.** That recent changes to invitations had lost the notification.
