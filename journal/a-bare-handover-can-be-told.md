# A bare handover can be told without its secret

**Found by** a model tester. A sibling was added twice, by two nodes' files, and then restored from in between. It admitted nobody, and blamed `users.key`. [Repeating handovers](handovers-stay-in-the-network.md) had caused that.

**Cause.** The second file brought a former secret that the backup lacked. The node's bare handover under that was then a message of its own that no key opened.

**Fix.** Such a handover's nonce follows from the secret that it leads to, so whoever has that passes over it. A tag behind the message would have kept 0.5.0 from opening it.

**Test.** `second_restore_blames_users_key`.
