# Rooms without an order

A community could not move here: an uninvited node posted 300 advertisements in 32 s, nothing could be deleted, and
nobody could be removed. Topics give no agreed order, records expire, and any member may run modified code. The rules
are in `crates/rooms`. Options without numbers were dropped on paper, by the case that is given.

## What a change names

| option | why not |
|---|---|
| the heads of a graph of all changes | A removal cannot be judged until all its ancestors have come. A member who expects removal shows one change to the moderator alone, and the removal is then an orphan everywhere else. Each moderator would have to publish the whole graph again, some 400 kB for 1,000 members. Joins to a public room would swell it for ever. |
| a time | Anybody can backdate by a day. |
| **only what it has seen of the person concerned** | chosen |

So a change names the grant that it is made under. A removal names its target's changes and messages that stay. A grant,
a message or a return names the removals that it follows. A removal then needs only its author's chain of grants, which
travels with it. One rule covers backdated changes, backdated messages, "delete all of a person's" (an empty list) and
links: a link is a key with a grant to admit members, and closing it is its removal.

Lists of messages and deletions are not renewed. They are younger than the messages that they name, and so outlive them.

## Who may remove whom

If equals could remove each other, a removed one could always answer with a removal that claims not to have seen his own
([p2panda-auth](rooms-trying-p2panda.md) then removes both). So ranks are strict: the founder, her owners, their owners,
moderators. Grants are judged from the top down in one pass, and there is no cycle to break. The price: two owners whom
the founder made cannot remove each other after she has left.

Resigning cannot be made final by its author alone. Either a resignation voids what it does not name, and a second one
can take back the author's old changes; or it does not, and he can go on acting in the past. I chose the first, since it
only undoes his own work. A removal from above ends that too. Nobody is above the founder.

## Where a private room's changes go

My first design moved the log to a new topic with the messages. A removal that lands in the old log while others have
moved on is then unseen, so the remover must read, carry it forward and read again, or senders must read every old log.
A member who was away for a retention would never find the room.

The log therefore never moves, and its records are sealed again under the room's key. One whole read shows every
acknowledged removal.

I then meant to seal removals too. But a member who expects removal can hand out a key that only some can open, and a
sender who cannot open the removal goes on with the old key. So removals, the moderators' grants and the copies of keys
go unsealed. **A former member can tell which account ids moderate, leave and are removed, test whether an id still gets
keys, and see which nodes write to the log.** No text or name is there.

## When to move again

"Move if any removed member knows the key" needs to know who was told, and the telling may be a publish that failed and
that only its target saw. A key instead carries the hash of the removals that count, and is used only while that hash
holds. Two removals at once give a third hash, so the next sender moves the room.

A modified member can give one reader a false copy. That reader says so in the log, and each node then makes a copy
itself before it next sends. Moving again would let the modified member win the race for ever.

## Outliving the retention

A room's id is the hash of its kind, its founder and a random secret, so there is no first record to lose. Any member's
node publishes again what has had no copy for between a third and a half of the retention, a figure of its own, so the
first spares the rest. A node forgets by the latest time in the log and never by its own clock. If every node that
knows of a removal stays away for half a retention or more, one that never heard of it can bring the room back without it.

## Credentials

In each message a credential would add about 200 B to a median of 250 B. It is one item in the log instead. A message's
signature covers its node, so no invited node can publish a revoked one's again. Changes count whoever carries them,
which is why a revocation undoes no removal.

## Figures, counted by the tests

| | |
|---|---|
| a message | one publish, with 108 B beside its text and its sender's name |
| reads before a send | none, but one in a private room that has had none for 5 s and no typing |
| inviting 1,000 people one by one | 2,001 publishes, 853 kB |
| moving them | 2 publishes, 89.6 kB |
| an idle private room on ten nodes | 27 publishes and 21 kB a retention |

## What the tests found

- A moderator could not remove an equal, but his forged ban still hid the equal's messages. Equals are now all judged
  before any of them acts.
- One seed in 1,500 showed a deleted message. Its node had been cut off for a whole retention, so the deletion had
  expired, and a fast clock had dated the message later still. A node now drops messages 30 minutes before the retention.
- I had reckoned that a false key costs a node one read, as much as its delivery. But one record lists 700 old keys, so
  a removed member caused 2,003 reads with 301 publishes. Only members' lists count now, and 64 keys of each removed
  member: under 150 reads.
- Seed 2284, of 1,900 that were run for each kind of room. A modified member keeps a key from a moderator, a third
  member sends under it, and the moderator removes that one before any node has handed the key on, which takes up to 30 s.
  The removal does not name those messages, so they are hidden. Waiting for the key would let the modified member hold
  up every removal. It was [mended later](rooms-three-wrong-answers.md), and the complaint went.
- Four failures of the random schedules were the schedules' own, and were mended before they were committed. The modified
  member, while still a member, gave a key to a removed one, and once published old keys in the clear; any member can
  tell anybody. A demoted announcer whose stream was late got an acknowledgement for a message that nobody shows, which
  is a removal beating what was done meanwhile. And a ban did not name a message that the modified member had sent under
  a key which it had kept from the moderator.

Each of these rules was taken out in turn, to see the tests fail:

| without | scripted tests that fail | of the three random ones |
|---|---|---|
| the read before a private send | 3 | 1 |
| voiding what a removal does not name | 5 | 3 |
| renewal | 3 | 3 |
| closing links at a removal | 1 | 1 |

## The finer rules of races

An invitation or a request reaches its account on any node, and waits there for the retention. In a private room, a removal that ends or voids it withdraws it, and undoing that renews it. If the remover's node fails to, another moderator's does within a minute.

One who is removed from a public room can join again, and one who is banned cannot, though a modified node can still read it. A removal from
a private room moves it to a new secret topic, and closes its links. An `undo` opens none, and brings back nobody who has left since. If a removal that crosses a leave does so, any moderator's node removes that person again within seconds.

A promotion to the remover's rank at the same moment beats the removal, though, even once that role has ended. An invitation or a promotion overrules every earlier removal and leave.

A join by link that races the link's closing either holds or is refused, with `403`, or `503` while that is undecided. A removal that fails may leave the links unusable: retry it, and make new ones.

Except in a direct room, a send is acknowledged only after a whole read of the room's changes that began within the last 5 s. So it is refused whenever whole pages are, and past the quota for reading.
After a start, a send also waits until the node has read the room's messages, unless you have just joined.
A private message waits for the read of the changes, which `typing` starts early. A public one leaves beside it, and gets `403` if a removal or a purge turns out to void it.
