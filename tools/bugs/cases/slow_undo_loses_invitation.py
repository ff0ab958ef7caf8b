"""An `undo` gives back a withdrawn invitation, though its guest's node is off meanwhile.

Cy's node is down, and Ada's clock is 10 s behind. Ada invites Cy, Bob takes her off the list, and Ada undoes that 2 s later. Cy's node
comes back. She is on the list, and has no invitation. With --control Ada's clock is right.
"""

import time

from ..drivers.clocks import Clock
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, within

with Network() as net:
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else -10)
    store, *_, there = net.start(3, 1)
    slow = net.launch("slow", env=clock.env)
    ready(slow)
    ada, bob, cy = Person(slow, "ada"), Person(store, "bob"), Person(there, "cy")
    room = ada.room("Garden", bob)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    there.kill()
    ada.do("invite", room=room, who=cy.id)
    bob.do("remove", room=room, who=cy.id)
    time.sleep(2)
    ada.do("remove", room=room, who=bob.id, undo=True)
    there.start()
    cy.do("me")
    time.sleep(5)
    within(15, lambda: cy.do("me")["invitations"])
    count = len(cy.do("me")["invitations"])
    finish(count, f"Cy has the role {ada.roles(room).get(cy.id)}, and {count} invitations")
