# Sends swapped while their sender was approved

**Found by** a tester, a model.

**How it showed.** Lines that one WebSocket sent every 15 ms stood out of order for all readers. 0.5.0 kept their order.

**Cause.** Our own fix: a send that the records forbade waited for a read and began again, and later ones passed it once the approval had come by the stream.

**Fix.** [A queue](an-accounts-calls-queue-behind-a-read.md) for each account and room.

**Tests.** `sends_swap_at_an_approval`, `sends_keep_their_order_while_their_sender_is_approved`.

**Cost.** See there.
