# Siblings derive a user's next seed (K21)

**Found by** a model, reading [the entry on seeds](a-seed-for-each-user.md). After a move, a user who made an account on two siblings at once kept only the earlier.

**Cause.** Each sibling replaced the seed by itself, with a random one.

| option, all but the last on paper | verdict |
|---|---|
| Only the first sibling replaces it | It may be dead, and until then she has no account. |
| Hash the old key | Whoever has the export could then act as her next account. |
| Derive it from the siblings' secret and the stay | Both outlast the next move, so that key could not be erased. |
| **Derive it from the secret, the old key and the stay** | Chosen. The move erases the old key, and an export lacks the secret. |

**Test.** `siblings_that_each_give_up_a_moved_account_make_the_same_next_one`.

**Cost.** One who has both her old key and the siblings' secret can derive the next key, even after that has moved too. Siblings still differ if one runs 0.5.0, or if the secret changes between their moves.
