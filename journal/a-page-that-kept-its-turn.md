# A page that kept its turn

**Found by** the outside check of 4ed7657.

**How it showed.** A stream hung up while it caught up on a topic with chapters. Its user then got no page of any topic until the node restarted.

**Cause.** A page's turn and memory came back only with the core's answer, and the core dropped that call. This note is about the gateway's half.

**Fix.** The turn, the memory and the count of pages under way are one guard. It is dropped at the answer or at the gateway's deadline, a second after the
core's. A page that comes later is refused, since no memory is held for it. Hanging up still frees nothing, as the core may be working.

**Test.** `pages_that_the_core_never_answers_cost_their_user_nothing_for_good`. **Cost.** One timer for the node.
