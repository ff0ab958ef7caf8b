"""A moderator keeps his role after both owners who gave it have been removed with `undo`.

1. A community's owner makes two more owners. One makes X a moderator, X times somebody out, and the other makes him one too.
2. The owner removes both with `undo`. X is still a moderator, and bans a member.

communities.md: "Those whom it made moderators or owners lose the role".
Cause: `undo_own_changes` (crates/rooms/src/driver/plan/appointees.rs) spares the first grant, and does not end it since X has
the other. At the second `undo` the spared one counts as a role from somebody else.

--control: only the first makes him a moderator.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    home, other, _ = net.start(3)
    owner = Person(home, "owner")
    first, second, puppet, member = (Person(other, name) for name in ("first", "second", "puppet", "member"))
    room = owner.do("create_community", name="club")["room"]
    link = owner.do("link", room=room)["link"]

    def await_role(who: Person, role: str | None) -> None:
        seen = within(15, lambda: all(it.roles(room).get(who.id) == role for it in (owner, member)))
        assume(seen, f"{who.name} is no {role}")

    for person in (member, first, second, puppet):
        person.do("join", link=link)
        await_role(person, "member")
    for by, person, role in ((owner, first, "owner"), (owner, second, "owner"), (first, puppet, "moderator")):
        by.do("set_role", room=room, who=person.id, role=role)
        await_role(person, role)
    puppet.do("time_out", room=room, who=member.id, duration="1s")
    if not CONTROL:
        second.do("set_role", room=room, who=puppet.id, role="moderator")
    second.do("add_channel", room=room, name="last")
    assume(within(15, lambda: len(owner.counts(room)["community"]["channels"]) == 2), "their changes did not come")
    for person in (first, second):
        owner.do("remove", room=room, who=person.id, undo=True)
        await_role(person, None)
    role, status = owner.roles(room)[puppet.id], puppet.insist("ban", room=room, who=[member.id])[0]
    finish(
        role == "member" and status == 403, f"after both undos their appointee is a {role}, and his ban gets {status}"
    )
