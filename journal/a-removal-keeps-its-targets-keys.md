# A removal keeps its target's keys

**Found by** the tester `chat`, a model (N20, `removed_moderator_takes_history`). After a moderator who had made 80 removals was removed, newcomers lacked a part of everybody's history.

**Cause.** Only 64 keys of a removed member count, so that he cannot make nodes read a topic for each of a thousand false ones. That bound also hit the keys that he had made in good standing.

**Fix.** A removal names its target's keys that count, and the bound is for the others. Every move also passes on all keys that counted before it, which covers those whose makers an `undo` has made strangers.

**Cost.** 16 B for each such key, once.

**Test.** `keys::a_newcomer_reads_what_was_sent_under_the_80_keys_of_a_moderator_who_is_out`.
