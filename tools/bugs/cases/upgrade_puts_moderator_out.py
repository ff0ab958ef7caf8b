"""An upgrade must put nobody out of a room.

Under 0.3.0 Ada removes Bob from a private room, invites him again, and makes him an owner. He is back and writes there, and she
leaves the room to him. After the upgrade he is out of it. With --control he accepts the invitation before he gets the role.
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish

with Network() as net:
    net.start_mixed()
    home = net.old_relay()
    ada, bob = Person(home, "ada"), Person(home, "bob")
    room = ada.room("Garden", bob)
    ada.do("remove", room=room, who=bob.id)
    ada.do("invite", room=room, who=bob.id)
    invitation = bob.invitation(room)
    if CONTROL:
        bob.do("accept", invitation=invitation)
    ada.do("set_role", room=room, who=bob.id, role="owner")
    time.sleep(3)
    bob.do("send", room=room, text="I am back")
    ada.do("leave", room=room)
    home.stop()
    home.program = BINARY
    home.start()
    ready(home)
    time.sleep(4)
    status, me = bob.insist("send", room=room, text="still here")[0], bob.do("me")
    roles = [it["role"] for it in me["rooms"]]
    finish(
        status == 200, f"after the upgrade his send gets {status}; roles {roles}, {len(me['invitations'])} invitations"
    )
