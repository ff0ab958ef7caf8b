"""An owner can remove a moderator, and `undo` voids all that they did as a moderator.

Ada founds a room, hands it to Cy and steps down to moderator. As a moderator she bans and purges Bob. Cy, the only owner, gets 403 for the `undo`, and
nobody can ever have the rank for it, so Bob's message is gone for good. No fault. With --control the moderator has never been an owner.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    ada, bob, cy, mal = map(Person, net.start(3) * 2, ("ada", "bob", "cy", "mal"))
    room = ada.room("Garden", bob, cy, mal, kind="public")
    bob.do("send", room=room, text="hello")
    ada.do("set_role", room=room, who=cy.id, role="owner")
    rogue = mal if CONTROL else ada
    ada.do("set_role", room=room, who=rogue.id, role="moderator")
    rogue.do("remove", room=room, who=bob.id, ban=True, purge=True)
    code, _ = cy.insist("remove", room=room, who=rogue.id, ban=True, undo=True)
    time.sleep(5)
    texts = [it["text"] for it in cy.messages(room)]
    finish(texts == ["hello"], f"the owner's undo of a moderator got {code}, and the room shows {texts}")
