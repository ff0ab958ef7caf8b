# A user's first account has a random seed, which a move erases

**Problem.** Two [siblings](siblings.md#two-first-accounts) that make a user's first account at once must make the same, so its key followed from their secret. A [move](a-move-erases-the-key.md) erased the key, and whoever later got the secret could derive it again.

| option, all but the last on paper | verdict |
|---|---|
| Each makes a random key, publishes it and reads, as a sign-up does. | One that sees both cannot tell whether the other has already used its own. That takes more rounds, in a user's first call. |
| One random seed for all users, replaced at each move. | Anybody's move could then give a newcomer two accounts. |
| **Whoever adds a user writes a random seed for her, ahead of her record.** | Chosen. That has one writer, so nothing races. No node follows a topic for it until she chats. |

A node that gets its first sibling writes seeds for those who have no account. A move writes a new seed, and files drop the old one with the key, also when a backup brings it back.
The network's sealed copy expires as the key's does. The test is `siblings_keep_nothing_that_gives_the_key_of_an_account_that_has_moved`.

**Cost.** One more record of about 80 bytes for each user of siblings. Two siblings may both replace the seed at a move. If she makes a new account on each before they have read each other's, the earlier one stays.
