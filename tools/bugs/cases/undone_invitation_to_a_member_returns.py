"""An invitation that is listed admits its account.

Cy is in a private room. Bob, a moderator, invites her too, and Ada removes him with `undo`. Cy leaves, or with --removed Ada removes her.
Bob's invitation is then listed, and `accept` refuses it. --control: Ada removes Bob without `undo`.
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
    bob.do("invite", room=room, who=cy.id)
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    time.sleep(2)
    if "--removed" in sys.argv:
        ada.do("remove", room=room, who=cy.id)
    else:
        cy.do("leave", room=room)
    time.sleep(6)
    answers = [cy.insist("accept", invitation=it["id"])[0] for it in cy.do("me")["invitations"]]
    finish(403 not in answers, f"the invitations that are listed get {answers}")
