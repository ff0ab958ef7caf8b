# An echo is no receipt

**First found by** the outside check of 4ed7657, in a browser, and the client's part by reading the code.

**How it showed.** On a store that was cut off, the chat page said "Delivered" of a message with one copy, and no longer warned of a reload.
The client also resolved `publish`, with no `copies`, for a message that it had only found in history.

**Cause.** A keeper's own stream and pages show what that keeper alone holds. The page and the client took that for the network's word.

**Fix.** Only a receipt settles a message. Until then its echo is hidden behind the row that says *Sending* or *Retrying*. The state *Delivered* is gone.
One claim outlived it: after ten minutes in a partition, a message with such an echo was said to be "in the channel". The page now says that others may lack it.

**Tests.** "a message whose answer is lost is not confirmed by its own copy" in `web/test/chat.test.ts`, and "messages sent through a store that is cut off…" in `unsent.test.ts`.

**Cost.** A message that is stored, but whose receipt is lost, stays below later ones until a retry is acknowledged.
