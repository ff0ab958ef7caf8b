"""A rogue moderator's guest enters a closed community after the rogue's `undo`, because the owner closed it first.

1. The entry is `approval`. A moderator invites a spammer, who does not join yet.
2. The owner sets `closed`, and removes the moderator with `undo`. Neither answer tells of the guest.
3. The spammer joins by the link, and writes.

communities.md: "Whoever sets it approves all who may write by then", and an `undo` of all who gave it ends an approval.
The guest was not in the room, and no list showed him.
Cause: `approve_residents` (crates/rooms/src/driver/plan/community.rs) signs every pass anew, whoever holds it.

--control: the `undo` comes first.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, say, within

with Network() as net:
    home, other, _ = net.start(3)
    owner, rogue, guest = Person(home, "owner"), Person(other, "rogue"), Person(other, "guest")
    room = owner.do("create_community", name="club")["room"]
    link = owner.do("link", room=room)["link"]
    rogue.do("join", link=link)
    assume(within(15, lambda: rogue.id in owner.roles(room)), "his join did not come")
    owner.do("set_rules", room=room, entry="approval")
    owner.do("set_role", room=room, who=rogue.id, role="moderator")
    assume(within(15, lambda: rogue.roles(room)[rogue.id] == "moderator"), "the role did not come")
    rogue.do("invite", room=room, who=guest.id)
    rogue.do("add_channel", room=room, name="last")
    assume(within(15, lambda: len(owner.counts(room)["community"]["channels"]) == 2), "his changes did not come")
    say("the guest is listed:", guest.id in owner.roles(room))
    if CONTROL:
        owner.do("remove", room=room, who=rogue.id, undo=True)
    say(owner.do("set_rules", room=room, entry="closed"))
    if not CONTROL:
        say(owner.do("remove", room=room, who=rogue.id, undo=True))
    statuses = [guest.insist("join", link=link)[0], guest.insist("send", room=room, text="pills")[0]]
    finish(statuses[0] == 403, f"the undone moderator's guest gets {statuses} for his join and his message")
