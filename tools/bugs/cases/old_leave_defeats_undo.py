"""An `undo` voids a removal, unless its target has left since.

Bob, a moderator, removes Cy, and she leaves. He invites her, she comes back, and he removes her again. Ada undoes all that he
did, and Cy stays out. With --control Cy never leaves.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *_, here, there = net.start(3, 2)
    ada, bob, cy = Person(here, "ada"), Person(here, "bob"), Person(there, "cy")
    room = ada.room("Garden", bob, cy)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    bob.do("remove", room=room, who=cy.id)
    time.sleep(3)
    if not CONTROL:
        cy.do("leave", room=room)
    bob.do("invite", room=room, who=cy.id)
    cy.do("accept", invitation=cy.invitation(room))
    bob.do("remove", room=room, who=cy.id)
    ada.do("remove", room=room, who=bob.id, undo=True)
    time.sleep(6)
    role = ada.roles(room).get(cy.id)
    finish(role == "member", f"after the undo Cy has the role {role}")
