"""`undo` voids what its target did, for good, and leaves what others did.

Ada, the founder, makes Bob an owner, and he makes Mal one. Mal renames the room and opens it. Ada puts the name right. Bob removes Mal with
`undo`, which closes the room. Later Ada removes Bob with `undo`. Mal's description and `open` are back, though both are undone. No fault.

With --rename it is Ada who made Mal an owner, through Dee. Mal describes the room twice, Bob undoes her, and Ada renames the room. Ada's `undo`
of Bob then drops her own, later name. With --control Ada removes Bob without `undo`.
"""

import sys
import time

from ..drivers.api import Json
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    nodes = net.start(3)
    ada, bob, mal, dee = map(Person, nodes * 2, ("ada", "bob", "mal", "dee"))
    room = ada.room("Garden", bob, mal, dee, kind="public")

    def about() -> Json:
        return {it: ada.do("me")["rooms"][0][it] for it in ("name", "description", "open")}

    ada.do("set_role", room=room, who=bob.id, role="owner")
    if "--rename" in sys.argv:
        ada.do("set_role", room=room, who=dee.id, role="owner")
        dee.do("set_role", room=room, who=mal.id, role="owner")
        mal.do("describe", room=room, name="Plot")
        mal.do("describe", room=room, name="Plots")
        bob.do("remove", room=room, who=mal.id, undo=True)
        ada.do("describe", room=room, name="Yard")
    else:
        bob.do("set_role", room=room, who=mal.id, role="owner")
        mal.do("describe", room=room, name="Coins", description="Buy coins", open=True)
        ada.do("describe", room=room, name="Yard")
        bob.do("remove", room=room, who=mal.id, ban=True, undo=True)
    time.sleep(5)
    before = about()
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    time.sleep(5)
    after = about()
    finish(after == {"name": "Yard", "description": "", "open": False}, f"the room was {before}, and is now {after}")
