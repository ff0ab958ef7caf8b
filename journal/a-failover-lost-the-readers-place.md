# A failover lost the reader's place and marks

**Found by** a model tester. Messages that had just been read were unread again, and the page jumped to the newest. New links named the dead node, and a reset link could not be used.

**Cause.** After `rebuilt` the page loaded the room from its end, and a dead node tells no sibling of its last marks. Links and sign-ups used the page's own address.

**Fix.** The page loads again around the message that is being read, and repeats the tab's last mark in each of 20 places. Links name the node in use, and a sign-up goes to the first that is ready, and stays there for its retries.

**Test.** `siblings.test.ts`.
