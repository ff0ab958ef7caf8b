"""An old export gains the rooms since, and an upgrade puts nobody out of one.

As older_export_puts_moderator_out, but the new node is cut off at the import, and restarts before it has read Bob's backup.
--control: it does not restart.
"""

import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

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
    home.stop()
    bob = Person(new, "bob")
    need(within(30, lambda: not bob.do("me")["catching_up"]), "set-up: he never caught up")
    net.cut([new])
    time.sleep(3)
    status, answer = bob.ask("import", account=export)
    need(status == 503 and "the network" in answer["message"], f"set-up: the import got {status} {answer}")
    if not CONTROL:
        new.stop()
        new.start()
        time.sleep(2)
    net.heal()
    ready(new)
    time.sleep(4)
    status = bob.insist("send", room=room, text="still here")[0]
    finish(status == 200, f"after the import his send gets {status}")
