# Keyed publishes in order

**Found by** the outside check of 4ed7657, and the answer to a key's last message by reading the code.

**How it showed.** With no failure, live readers heard one connection's messages swapped when the first had a key and the second had none.

**Cause.** A keyed publish waited for its sync, and the next went straight to the core. A stamped one also overtook those that waited to share a signature.

**Fix.** A session passes on all its publishes at one place, in the order asked. While any of them waits for the disk, later ones take the same queue, with nothing to write.

**Test.** `publishes_with_keys_stamps_or_neither_keep_their_order`. **Cost.** A publish behind a keyed one waits for that one's sync.

## The answer to a key's last message

An acknowledgement, or a try that was taken back, found its entry by the key alone. If the key had lapsed and been used again meanwhile, the new message was marked as stored with no copy.
Both now match the stamp too. Test: `the_answer_to_a_keys_last_message_says_nothing_of_its_next`.
