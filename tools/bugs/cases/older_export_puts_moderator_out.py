"""An old export gains the rooms since, and an upgrade puts nobody out of one.

Under 0.3.0 Bob saves an export. Ada later removes him from a new room, invites him again and makes him an owner. He is back and
writes there. His node is lost, and he imports the export on this release. He is out. --control: he exports last of all.
"""

import time

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *_, new = net.start_mixed(1)
    home = net.old_relay()
    ada, bob = Person(home, "ada"), Person(home, "bob")
    export = bob.do("export")["account"]
    room = ada.room("Garden", bob)
    ada.do("remove", room=room, who=bob.id)
    ada.do("invite", room=room, who=bob.id)
    ada.do("set_role", room=room, who=bob.id, role="owner")
    time.sleep(3)
    bob.do("send", room=room, text="I am back")
    if CONTROL:
        export = bob.do("export")["account"]
    home.stop()
    bob = Person(new, "bob")
    bob.do("import", account=export)
    time.sleep(4)
    status = bob.insist("send", room=room, text="still here")[0]
    finish(status == 200, f"after the import his send gets {status}")
