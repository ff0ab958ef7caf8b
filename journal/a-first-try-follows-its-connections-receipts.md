# A first try stood before a message that its client had had acknowledged

**Found by** a model tester (`early_first_try_is_taken`), with a client's clock a second slow.

**Cause.** The node compared a first try only with [receipts that were ahead of its clock](a-reply-before-its-question.md). The manual promised any receipt.

**Fix.** It is also compared with its own connection's last receipt, in at least its last 255 topics. One that the connection has had refused is excused, or a throttled message would be stamped after its successor.

**Not all receipts.** A stamp is always older than its journey, so a busy topic would refuse nearly every first try. The manual now says which count.

**Tests.** The case, and `a_first_try_stands_before_no_receipt…`.
