"""A member in a timeout reaches the others by leaving for a moment.

He gets 403 for a request to a member. He leaves, repeats it, and joins again, still in his timeout. The member is shown it.

communities.md: "One who may not write cannot invite the members or ask them for direct messages".
Cause: the sender's node checks only rooms that he is in (`keeps_apart`, crates/rooms/src/driver/reach.rs), and the reader's
ignores timeouts (`Stamp::MAX` in driver/accounts.rs).

--control: he does not leave.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    home, hers, his = net.start(3)
    owner, member, troll = Person(home, "owner"), Person(hers, "member"), Person(his, "troll")
    room = owner.do("create_community", name="club")["room"]
    link = owner.do("link", room=room)["link"]
    for person in (member, troll):
        person.do("join", link=link)
        assume(within(15, lambda: person.id in owner.roles(room)), "a join did not come")
    owner.do("time_out", room=room, who=troll.id, duration="1h")
    assume(within(15, lambda: troll.insist("send", room=room, text="boo")[0] == 403), "the timeout did not come")
    assume(troll.insist("direct", who=member.id)[0] == 403, "his first request was not refused")
    if not CONTROL:
        troll.do("leave", room=room)
    status = troll.insist("direct", who=member.id)[0]
    troll.do("join", link=link)
    assume(troll.insist("send", room=room, text="boo")[0] == 403, "the timeout is over")
    is_shown = within(10, lambda: member.do("me")["invitations"])
    finish(not is_shown, f"in his timeout his request gets {status}, and is {'shown' if is_shown else 'not shown'}")
