# `give-up` leaves it to the node whether it has a loss

**Found by** a tester, a model.

**How it showed.** After three logs were emptied or replaced, health asked for `give-up` with the store's own id, and the command refused that.

**Cause.** The command had a test of its own, for counted damage. A new or older log counts none.

**Fix.** That test is gone. The node refuses if it knows of no loss.

**Test.** `give_up_refuses_an_emptied_log`, which failed before.

**Cost.** An operator who gives their own id unasked has the store forget its fellows' losses too, as the API always allowed.
On a store that still waits for a fellow, the command at first said that pages were whole again. It now asks the store, and gives its reason.
