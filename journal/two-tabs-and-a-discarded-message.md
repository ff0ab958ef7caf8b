# Two tabs doubled a message, and a discarded one was sent

**Found by** a model tester, on 0.5.0.

**How it showed.** With the node down, one tab took over another's message, and all had it twice, in 5 of 5 tries. A message that was discarded as its node returned was posted in 5 of 7.

**Cause.** The second tab cannot know where the message has been, and counts a failover. That gave another id, and a node with no sibling merged nothing. The outbox looked for a discard before it waited for the connection, and not after.

**Fix.** A node finds its own earlier try whatever the failovers: [one send is one message](one-send-is-one-message.md). So the page also retries under a new name, where it used to ask. A call takes a signal, which is looked at just before it leaves. A file's message had the same gap, and takes one too.

**Tests.** Two in `web/test/room-unsent.test.ts`, in a browser. Both fail on 0.5.0. The one that expected the page to give up after a rename now expects one message.
