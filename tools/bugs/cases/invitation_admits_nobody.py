"""An acknowledged invitation to a private room admits nobody, if the person had left and was then removed with `undo`.

`undo` voids their own resignation, so the next grant does not name it. Against that grant the resignation counts again, and ends it.
So `invite` answers 200, `members` does not list them, and `accept` gets 403 however often it is tried.

With --control the removal has no `undo`.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL

with cluster("--nodes 5 --stores 3") as net:
    ada, bob = Person(net.relays[0], "ada", rate=UNLIMITED), Person(net.relays[1], "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden", kind="private")["room"]
    ada.do("invite", room=room, who=bob.id)
    bob.accept(room)
    bob.do("leave", room=room)
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    ada.do("invite", room=room, who=bob.id)
    time.sleep(6)
    [invitation] = bob.do("me")["invitations"]
    is_listed = bob.id in ada.roles(room)
    status, answer = bob.ask("accept", invitation=invitation["id"])
    print(f"listed among the members: {is_listed}; accept: {answer}")
print(f"accept_status={status}")
sys.exit(status != 200)
