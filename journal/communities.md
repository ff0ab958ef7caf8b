# A community is one room, whose rules fold messages and void none

## The problem

A model tried rooms as the organiser of a project of 2,000 would. Twelve rooms with three moderators took 96 calls. Ten fresh accounts sent 600 messages
in 1.7 s, banning them everywhere took 132 calls, and one signed up again at once.

Rooms had brought a hundred bugs, nearly all from verdicts that depend on each other. And 0.4.0 must go on agreeing about members and valid posts. It renews
unknown acts for ever, drops unknown roles, and erases unknown fields of a description.

## What was chosen

| question | choice | instead of |
|---|---|---|
| channels | a label after a post's content, which 0.4.0 skips | child rooms: 0.4.0 would give banned people their keys, and each would need its own roles |
| settings | one new act, which the roster treats exactly as an unknown one. `Community` is computed from the roster, never the other way | fields of the description, which 0.4.0 erases |
| an act that cannot be decoded | `Community(None)`, and a broken label is no label | refusing the record, which 0.4.0 accepts |
| crossed settings | one register for each rule and each field of a channel | one record with all rules. Descriptions do that, and needed `restore_settings` to mend an `undo` |
| a channel's id | a hash of its first name | a random one: a retry, or two moderators, would make two |
| a post that breaks a rule | folded as it is shown, from the rules as they are then | void, which needs clocks to agree, and 0.4.0 to know; or a stored flag, which each change of rules would have to review |
| who is a newcomer | the moderator's node names all who were there, in 16 bytes each | a time in the rule. No record says when somebody first came: a rename makes a new presence, and the old one expires |
| a closed link | approval, and the joiner's node refuses. So the loser of a race awaits approval | the two rounds that private links take |
| an approval after a removal | it names the hash of the account and its expulsions | a list that only grows, with which one who was removed could come back into a closed room |
| reports | a member's act that names a message, dismissed by an ordinary deletion. Both expire | a post in a new content, which 0.4.0 would show as a message; a lasting "dismissed" setting |
| `@room` | the mention that the text already gives, checked against the roster when shown | a flag in the label: a retry after a demotion would be another message |
| the founder's key | an account's export, made for the one call | a call of its own to use it. `import`, `join` and `remove` do that already |
| a channel's mark | a row in `rooms.db`. The room's mark follows the least of them, so every loss errs towards unread | a mark for each in the account: 0.4.0 refuses an export with marks of rooms that it is not in |
| a channel's level | a room's level, under an id made of both | a new kind of entry in the backup |
| a hook | a device whose id is a derived hash, which no token has | a flag on devices, which every protocol would have to heed |

The siblings' work needed no hash of a key in the label, so it has none.

The general channel has no label, so it cannot have a partial index. The index that pages use now covers the channel, which costs each message a byte, and the upgrade a pass over all posts.

## Wrong guesses

- At first the founder's key signed only the first owner's grant. Undoing a stolen owner then voided the room's name, and nobody could join. It now signs the name and the first channels too.
- A fold first went by a message's position too, so that backdating could not get round a timeout. Under faults two nodes then disagreed for good about an honest post, which one
  had placed late. It now goes by the publish's time alone. A modified node gains a day by that, and is banned like any other.
- Each member's count first checked every unread `@room` against the roster. After 5,000 of them from plain members, one deletion cost the node 128 to 142 ms for each member who asked.
  They are now sifted once for all, which takes 3.8 to 4.8 ms a member (debug builds, three runs each in turn).
- `room export ROOM` would have printed the account's secret key into a public archive whenever a script left `ROOM` empty. It is `--room ROOM`.

## What it costs

Settings and approvals last as long as the room, replaced ones too, since 0.4.0 renews them anyway and an `undo` needs the earlier ones. A timeout is about 200 bytes, as a ban is.
Each setting or report has every node judge the room's log again.

These are from one run of a release build, with five nodes and the client on three cores and no delay. 2,000 members were users of one node, and a changed build
published the joins of 48,000 more, four in a publish. Real ones take a publish each, and so four times the pages.

| with 50,000 members and 12 channels | seconds |
|---|---|
| a node's first join, which checks every signature, on three nodes | 4.6 to 4.9 |
| a join through a node that has the room, three times | 0.07 |
| a send, and a search of members, three times each | 0.009 to 0.014, and 0.012 to 0.016 |
| turning approval on, which publishes 0.8 MB | 0.76, and another node refused a newcomer 0.008 later |
| banning 499 | 0.66 |
| adding a channel, three times | 0.06 to 0.10 |

The node of the 2,000 took 202 MB, and one with a single member 124 MB. Joins through one node slowed from 320 a second to 160 as its members rose to 2,000, since each change of a room visits them all.

A real 0.4.0 showed every labelled post, a file among them, and imported an account with a channel's level. Once upgraded, it had each message in its channel and thread.

## The finer rules

| rule | the sender gets | `folded` |
|---|---|---|
| `entry: approval`. All who are there as it is set are approved, but the `recent` ones. Only a removal or an `undo` ends an approval, and a moderator's invitation is one. | `403` | `unapproved`, for their earlier messages too, until they are approved or the entry is `open` |
| `entry: closed`. The same, and the link admits only those who are approved. | `403` at `join` | the same |
| a timeout, of up to 28 days | `403` | `timeout`, also after it has ended |
| `slow_mode`: up to an hour between two messages of one member. Their node forgets the last at a restart. | `429` | `slow_mode`, under half that time |
| `max_mentions`: 1 to 50 in a message | `400` | `mentions` |
| a channel for `announcements`, or one that is `closed`, to moderators too | `403` | `announcements`, `closed` |
| a channel that the node does not know of yet, or whose making was undone | `404` | `no_channel`, and it is in no channel's page |

`recent` silences nobody who is approved already: ban those. If there are any, the call gets `400`, unless it ends an `open` entry and silences somebody else.

Only approval folds messages from before the rule. Changes that cross all hold, unless they are of the same rule.

Any member can `report` a message, and have 20 reports open. The latest 1,000 count, and 250 of one member's, those of purged messages among them. One ends when its message goes, or by `dismiss`, after which the same report gets `400`. Moderators see their number in `me`, and get a notice in IRC.
