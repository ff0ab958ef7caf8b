"""A removal from a private room withdraws its invitations.

Cy is in the room when Bob, a moderator, invites her too. Ada removes her, and she leaves. Bob's invitation then appears, and
accepting it gets 403.

--left: nobody removes her. She leaves of her own will.
--control: Bob does not invite her.
"""

import sys
import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *_, here, there = net.start(3, 2)
    ada, bob, cy = Person(here, "ada"), Person(here, "bob"), Person(there, "cy")
    room = ada.room("Garden", bob, cy)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    if not CONTROL:
        bob.do("invite", room=room, who=cy.id)
    if "--left" not in sys.argv:
        ada.do("remove", room=room, who=cy.id)
    time.sleep(3)
    # One that it does not know makes her node read her inbox to its end.
    cy.insist("decline", invitation="0" * 32)
    cy.do("leave", room=room)
    time.sleep(6)
    answers = [cy.insist("accept", invitation=it["id"])[0] for it in cy.do("me")["invitations"]]
    finish(not answers, f"after her leave Cy has {len(answers)} invitations, and accepting gets {answers}")
