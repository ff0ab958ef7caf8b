"""An invitation that was declined stays so.

Ada invites Cy, who declines. Bob, a moderator, takes her off the list, and Ada undoes all that he did. Cy is asked again.
With --control Bob leaves her on the list.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *_, here, there = net.start(3, 2)
    ada, bob, cy = Person(here, "ada"), Person(here, "bob"), Person(there, "cy")
    room = ada.room("Garden", bob)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    ada.do("invite", room=room, who=cy.id)
    cy.do("decline", invitation=cy.invitation(room))
    if not CONTROL:
        bob.do("remove", room=room, who=cy.id)
    ada.do("remove", room=room, who=bob.id, undo=True)
    time.sleep(6)
    count = len(cy.do("me")["invitations"])
    finish(not count, f"after the undo Cy has {count} invitations")
