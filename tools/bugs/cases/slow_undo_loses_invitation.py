"""An `undo` gives back a withdrawn invitation, though its guest's node is off meanwhile.

Cy's node is down, and Ada's clock is 10 s behind. Ada invites Cy, Bob takes her off the list, and Ada undoes that 2 s later. Cy's node
comes back. She is on the list, and has no invitation. With --control Ada's clock is right.
"""

import time

from founded import network, ready
from harness import within
from leads_net import CONTROL, Person, add, finish, start
from suspects_drivers import Clock

with network() as net:
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else -10)
    store, *_, there = start(net, 3, 1)
    slow = add(net, "slow", env=clock.env)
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
