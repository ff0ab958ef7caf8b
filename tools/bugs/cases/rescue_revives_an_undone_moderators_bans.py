"""The rescue of a community puts back in force what a rogue moderator did, though the owner had undone it long before.

1. A moderator bans an honest member, which deletes her messages. The owner bans him with `undo`, and she is back.
2. Later the owner's account is stolen, and the founder's key removes it with `undo`, as communities.md says.
3. She is banned again, her messages are gone, and the rogue is a member. The warning says that what he did "stands".

rooms.md: an `undo` "voids all that its target did as a moderator". No page says that a rescue can ban anybody.
Cause: `undo_own_changes` (crates/rooms/src/driver/plan/appointees.rs) voids the owner's `undo` and spares the rogue's grant.
Its demotion then names his changes, which were void until then.

--control: the account is removed without `undo`.
"""

from ..drivers.network import Network
from ..drivers.people import Person, User
from ..drivers.steps import CONTROL, assume, finish, say, within

with Network() as net:
    home, other, _ = net.start(3)
    owner, rogue, member = Person(home, "owner"), Person(other, "rogue"), Person(other, "member")
    made = owner.do("create_community", name="club")
    room, link = made["room"], owner.do("link", room=made["room"])["link"]
    for person in (rogue, member):
        person.do("join", link=link)
    member.do("send", room=room, text="precious")
    assume(within(15, lambda: rogue.id in owner.roles(room) and owner.all_texts(room)), "they did not come")
    owner.do("set_role", room=room, who=rogue.id, role="moderator")
    rogue.do("ban", room=room, who=[member.id])
    assume(within(15, lambda: not owner.all_texts(room)), "his ban did not come")
    owner.do("remove", room=room, who=rogue.id, undo=True, ban=True)
    assume(within(15, lambda: owner.all_texts(room) and owner.roles(room)[member.id]), "his ban was not undone")

    founder = User(home, "founder")
    founder.do("import", account=made["founder_key"])
    founder.do("join", link=link)
    say(founder.do("remove", room=room, who=owner.id, undo=not CONTROL))
    within(5, lambda: not founder.all_texts(room))
    role, shown = founder.roles(room).get(member.id), founder.all_texts(room)
    finish(role and shown, f"after the rescue she is {'a member' if role else 'banned'}, and the room shows {shown}")
