"""A removal from a private room withdraws its invitation.

Cy is removed, invited again, and removed before she answers. She drops the room from her list by `leave`, and the invitation
is listed again. With --control she had also left after the first removal.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *_, here, there = net.start(3, 2)
    ada, bob, cy = Person(here, "ada"), Person(here, "bob"), Person(there, "cy")
    room = ada.room("Garden", bob, cy)
    ada.do("remove", room=room, who=cy.id)
    time.sleep(3)
    if CONTROL:
        cy.do("leave", room=room)
    ada.do("invite", room=room, who=cy.id)
    cy.invitation(room)
    ada.do("remove", room=room, who=cy.id)
    time.sleep(3)
    cy.ask("leave", room=room)
    time.sleep(6)
    answers = [cy.insist("accept", invitation=it["id"])[0] for it in cy.do("me")["invitations"]]
    finish(not answers, f"{len(answers)} withdrawn invitations are listed, and accepting gets {answers}")
