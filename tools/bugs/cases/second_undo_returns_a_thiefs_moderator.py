"""The documented rescue of a community ends with the thief's second account as a moderator.

1. The thief of the owner's account makes A an owner and B a moderator. A then demotes B.
2. As communities.md says, the founder's key removes the stolen account with `undo`. Its `warning` names A.
3. As the warning says, A is removed with `undo` too. No answer names B. He is a moderator again, and bans a member.

communities.md: "Those whom it made moderators or owners lose the role".
Cause: `undo_own_changes` (crates/rooms/src/driver/plan/appointees.rs) spares B's grant, and ends only the roles that are
held at that moment. B's was ended by A's demotion, which the second `undo` voids.

--control: A does not demote B.
"""

from ..drivers.network import Network
from ..drivers.people import Person, User
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    home, other, _ = net.start(3)
    owner = Person(home, "owner")
    first, second, member = (Person(other, name) for name in ("first", "second", "member"))
    made = owner.do("create_community", name="club")
    room, link = made["room"], owner.do("link", room=made["room"])["link"]

    def await_role(who: Person, role: str | None, *seers: User) -> None:
        assume(within(15, lambda: all(it.roles(room).get(who.id) == role for it in seers)), f"{who.name} is no {role}")

    for person in (first, second, member):
        person.do("join", link=link)
        await_role(person, "member", owner)
    for person, role in ((first, "owner"), (second, "moderator")):
        owner.do("set_role", room=room, who=person.id, role=role)
        await_role(person, role, first)
    first.do("add_channel", room=room, name="pills")
    if not CONTROL:
        first.do("set_role", room=room, who=second.id, role="member")
        await_role(second, "member", owner)

    founder = User(home, "founder")
    founder.do("import", account=made["founder_key"])
    founder.do("join", link=link)
    founder.do("remove", room=room, who=owner.id, undo=True)
    await_role(second, "member", founder, member)
    answer = founder.do("remove", room=room, who=first.id, undo=True)
    await_role(first, None, founder, member)
    role, status = founder.roles(room)[second.id], second.insist("ban", room=room, who=[member.id])[0]
    finish(
        role == "member" and status == 403,
        f"after both undos ({answer}) the thief's appointee is a {role}, and his ban gets {status}",
    )
