# A new node with another's `users.key` waits for the log

**Found by** a model tester. It called valid tokens unknown until it had read the log.

**Cause.** A new node key and an empty file were taken to mean that there is no log.

**Fix.** The read is waived only if the log's topics follow from the node's own key.

**Test.** `new_node_calls_restored_tokens_unknown`.
