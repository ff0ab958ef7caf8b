"""An acknowledged `remove` with `undo` voids all that its target did as a moderator. One that cannot must be refused.

Bob and Cy are both moderators. Bob bans Dan, deletes a message, and leaves. Cy removes him with `ban` and `undo`, and gets 200.
Bob is banned, but Dan stays banned and the message stays deleted. No fault. With --control Bob does not leave, and Cy gets 403.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    a, b, c = net.start(3)
    ada, bob, cy, dan = map(Person, (a, b, c, a), ("ada", "bob", "cy", "dan"))
    room = ada.room("Garden", bob, cy, dan, kind="public")
    for who in (bob, cy):
        ada.do("set_role", room=room, who=who.id, role="moderator")
    bob.do("delete", room=room, message=dan.do("send", room=room, text="hello")["id"])
    bob.do("remove", room=room, who=dan.id, ban=True)
    if not CONTROL:
        bob.do("leave", room=room)
    code, _ = cy.insist("remove", room=room, who=bob.id, ban=True, undo=True)
    time.sleep(6)
    stay = (ada.roles(room).get(dan.id) is None) + (not ada.messages(room))
    finish(code == 403 or (code == 200 and not stay), f"the undo got {code}, and {stay} of 2 changes stay")
