"""An `undo` brings back nobody who has left since.

Cy is on a node of 0.3.0. Bob, a moderator, removes her, and she leaves. Ada undoes all that he did, and lists Cy as a member.
With --control Cy is on this release.
"""

import time

from founded import network
from leads_net import CONTROL, Person, finish, old_relay, start

with network() as net:
    *_, here, there = start(net, 3, 2)
    ada, bob, cy = Person(here, "ada"), Person(here, "bob"), Person(there if CONTROL else old_relay(net), "cy")
    room = ada.room("Garden", bob, cy)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    bob.do("remove", room=room, who=cy.id)
    time.sleep(3)
    cy.do("leave", room=room)
    time.sleep(6)
    ada.do("remove", room=room, who=bob.id, undo=True)
    role = ada.roles(room).get(cy.id)
    finish(not role, f"after the undo Cy has the role {role}")
