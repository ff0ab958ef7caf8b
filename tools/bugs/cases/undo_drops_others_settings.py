"""`undo` voids what its target did, and leaves what others did.

The room is open. Bob, an owner, closes it. Ada, the founder, closes it too, with `describe open=false`, and gets 200. Later she removes Bob
with `undo`. Her own node then publishes a description that opens the room to uninvited and revoked nodes. No fault.
With --control Bob changes only the description.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    ada, bob, cy = map(Person, net.start(3), ("ada", "bob", "cy"))
    room = ada.room("Garden", bob, cy, kind="public")
    ada.do("describe", room=room, open=True)
    ada.do("set_role", room=room, who=bob.id, role="owner")
    bob.do("describe", room=room, **{"description": "Seeds"} if CONTROL else {"open": False})
    ada.do("describe", room=room, open=False)
    ada.do("remove", room=room, who=bob.id, undo=True)
    time.sleep(6)
    is_open = cy.do("me")["rooms"][0]["open"]
    finish(not is_open, f"the founder's last word was open=false, and after the undo open is {is_open}")
