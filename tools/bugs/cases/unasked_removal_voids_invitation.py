"""An acknowledged invitation admits its account.

Bob, a moderator, removes Cy, and she leaves. Ada, whose node runs 0.4.0, undoes all that he did, and invites Cy again. The node of
Mo, another moderator, was off meanwhile. It starts, and removes Cy unasked, so her `accept` is refused. --control: Mo is a member.
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *_, here, there = net.start_mixed(2)
    ada, bob, cy, mo = Person(net.old_relay(), "ada"), Person(here, "bob"), Person(here, "cy"), Person(there, "mo")
    room = ada.room("Garden", bob, cy, mo)
    for it in [bob] if CONTROL else [bob, mo]:
        ada.do("set_role", room=room, who=it.id, role="moderator")
    there.stop()
    bob.do("remove", room=room, who=cy.id)
    time.sleep(3)
    cy.do("leave", room=room)
    time.sleep(6)
    ada.do("remove", room=room, who=bob.id, undo=True)
    ada.do("invite", room=room, who=cy.id)
    invitation = cy.invitation(room)
    there.start()
    ready(there)
    time.sleep(6)
    status, answer = cy.insist("accept", invitation=invitation)
    finish(status == 200, f"her accept gets {status} {answer.get('message', '')}")
