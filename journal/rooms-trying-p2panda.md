# Trying p2panda before writing rules for rooms

Rooms need two things that are easy to get wrong: roles that converge without an agreed order, and a key that a removed
member lacks. `p2panda-auth` and `p2panda-encryption` offer both. I ran version 0.6.1 of each from a small program
(0.7.1 needs Rust 1.96, and this project is on 1.95). The times are single runs of a release build on a busy machine,
so they show an order of magnitude. The sizes are exact, in postcard.

## `p2panda-auth`

| trial | result |
|---|---|
| An owner removes a manager, who adds somebody and names only the first change as seen. | Right: the addition is void. |
| The same manager removes the owner in that way. | **Both are out**, and nobody can manage the group. Its rule for mutual removals lets anyone who was ever a manager do this, at any later time. |
| A stranger adds herself, as in a public room. | An error. |
| A change comes whose group's first change has expired. | A panic. The caller must keep the whole graph, and give it in order. |
| 1,000 additions, one after another | 5.4 s, and 4.1 MB of state |
| one backdated change after those | 0.39 s |

It has one level of manager, and rooms need two. A resolver of our own could add them, but the resolver is the hard part.

## `p2panda-encryption`, its scheme for data

| trial, with 1,000 members | result | what rooms do |
|---|---|---|
| making the group | 346 kB | |
| one removal | 279 kB, which is five publishes, in 0.55 s | 90 kB, two publishes |
| A member misses one removal, and gets the next. | **It cannot decrypt.** | It opens the latest copy of the key. |

The last row decided it. Here messages expire, and an account is exported to a node that has no sessions, so missed
messages are usual. It also needs a bundle of keys from each invitee before an invitation, and reads the system clock,
which a seeded test cannot set.

## The choice

Neither is used. From the first comes the rule that a removal voids what it has not seen, and all that hangs from that.
Keys are sealed to each account with HPKE (RFC 9180) from the `hpke` crate, which adds seven small crates to the lock
file. Signatures, hashes and the cipher are those that topics use.

That gives up forward secrecy: whoever steals an account's key can read what is still stored. The node keeps those
messages in the clear anyway, and a newcomer is meant to read a room's history.
