"""One who has looked into a community and left cannot reach its members, and is told that he has.

1. Bob joins a community whose entry is `approval`, and leaves before anybody approves him. He was never sanctioned.
2. He invites his friend Carol, who is a member, to a private room, and asks her for direct messages. Both get 200.
3. Carol's `me` lists neither.

rooms.md: "An invitation or a request reaches its account on any node, and waits there for the retention."
Cause: `Room::silences` (crates/rooms/src/room/rules.rs) counts any presence, even a leave. So her node hides them
(`keeps_apart` in driver/reach.rs), while his, which no longer has the room, refuses nothing.

--control: he never joins.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    home, hers, his = net.start(3)
    owner, carol, bob = Person(home, "owner"), Person(hers, "carol"), Person(his, "bob")
    room = owner.do("create_community", name="club")["room"]
    link = owner.do("link", room=room)["link"]
    carol.do("join", link=link)
    assume(within(15, lambda: carol.id in owner.roles(room)), "her join did not come")
    owner.do("set_rules", room=room, entry="approval")
    if not CONTROL:
        bob.do("join", link=link)
        assume(within(15, lambda: bob.id in owner.roles(room)), "his join did not come")
        bob.do("leave", room=room)
        assume(within(15, lambda: bob.id not in owner.roles(room)), "his leave did not come")
    party = bob.do("create", name="party", kind="private")["room"]
    statuses = [bob.insist("invite", room=party, who=carol.id)[0], bob.insist("direct", who=carol.id)[0]]
    within(20, lambda: len(carol.do("me")["invitations"]) == statuses.count(200))
    listed = len(carol.do("me")["invitations"])
    finish(listed == statuses.count(200), f"his invitation and request got {statuses}, and she is shown {listed}")
