"""An `undo` through a node that runs 0.3.0 opens a closed link again, and the removed moderator walks back in by it.

--control: Ada removes him without `undo`.
"""

import time

from founded import network
from leads_net import CONTROL, Person, finish, old_relay, start

with network() as net:
    a, b, _ = start(net, 3)
    ada, bob, cy = Person(old_relay(net), "ada"), Person(a, "bob"), Person(b, "cy")
    room = ada.room("Garden", bob, cy)
    link = ada.do("link", room=room)["link"]
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    bob.do("remove", room=room, who=cy.id)
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    time.sleep(6)
    status, _ = bob.insist("join", link=link)
    finish(status != 200, f"a join by the closed link gets {status}")
