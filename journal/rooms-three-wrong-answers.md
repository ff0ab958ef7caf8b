# Three wrong answers in rooms

Each had a line among the known issues, and two had a test that was expected to fail. Options without numbers were dropped on paper.

## A key that was kept from a moderator

A modified member made a key with a false copy for the moderator. A third member sent under it and was acknowledged, the moderator
removed him without having read that topic, and the removal hid his message. Only the victim could tell that a copy was false, and
her complaint took up to 30 s to be answered.

| option | why not |
|---|---|
| The removal waits for the key. | The modified member could hold up every removal. |
| The removal is amended when the key comes. | Its target could go on sending under that key until then, and backdate. |
| Each sending node makes its own copies for the moderators. | One more publish for each node and move. It also misses one who is promoted at that moment. |
| **Anybody who has the key can check every copy.** | chosen |

A copy is HPKE, as before. Its randomness now comes from a generator seeded with a hash of the key and the reader, so a holder of the
key makes the same bytes and compares. That is the usual check by encrypting again, and it needs a secret that cannot be guessed, which a key is.
A sender counts only true copies, and so hands the key on before its first message. The complaint, its record and its timer are gone.

Checking costs a key exchange for each member and move. The hashes of checked copies are saved, or a node would pay that for every room at each start.

Asking what else passes for a copy found a second hole, which never healed: a true copy that is sealed under the very key that it gives.
Senders saw it, its reader did not, and she had nothing to complain of. A record that must go unsealed is now ignored in a seal, and a list of
old keys counts only under the key that it names. The storm no longer excuses the modified member's own lost messages, and seeds 2000 to 2400 pass, with 2284, which found the bug.

## An old `accounts.db`

The list of rooms was only on the node. It is now also in a secret topic of the account, with its name and whom it ignores: one entry a subject,
and the highest version holds. Joining and leaving wait for that publish, so they take one more than they did.

| option | why not |
|---|---|
| The list in `rooms.db` too. | A restore after a lost disk has neither. |
| Entries in the inbox, which is followed anyway. | Anybody who knows the account's id would see when it joins something. |
| One snapshot at each change. | 200 kB for each join of an account with 1,000 rooms. |

The topic is read once after a start and is not followed. Until then the account publishes nothing unasked: it would otherwise announce
itself in a public room that it has left since the backup. An old export gains the same way.

## A retry's time

A failed publish may be stored, and the earlier of two copies counted. So a retry's answer could have a later time than the message came to have.

| option | why not |
|---|---|
| The later copy counts. | A modified node could date a message anew for ever, past the expiry of its deletion. |
| The retry reuses the stamp, as topics do. | That is good for 10 minutes, and the page retries for as long as its tab lives. |
| The time is signed with the message. | A node that has forgotten it would make a second message. |
| **A retry carries the first try's time beside the message.** | chosen: one byte more on each message |

The node notes the time before the first try leaves. It does not wait for a sync, which would be paid on every message for the sake of a date. So a power cut or a lost disk
can take the note. The retry then has the first try's time only if the node has read that try by then.
