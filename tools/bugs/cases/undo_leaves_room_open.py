"""`undo` voids all that somebody did as a moderator or an owner, and a room hears uninvited nodes only if an owner sets `open`.

Bob, an owner, renames the room, gives it a description and opens it. Ada, the founder, first puts the name right, and then removes him
with `undo`. His description stays, and so does `open`: her change of the name was written with all three fields. No fault.
With --control she puts the name right after the `undo`.
"""

import time
from collections.abc import Callable

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    ada, bob, cy = map(Person, net.start(3), ("ada", "bob", "cy"))
    room = ada.room("Garden", bob, cy, kind="public")
    ada.do("set_role", room=room, who=bob.id, role="owner")
    bob.do("describe", room=room, name="Coins", description="Buy coins", open=True)
    steps: list[Callable[[], object]] = [
        lambda: ada.do("describe", room=room, name="Garden"),
        lambda: ada.do("remove", room=room, who=bob.id, ban=True, undo=True),
    ]
    for step in reversed(steps) if CONTROL else steps:
        step()
    time.sleep(6)
    about = cy.do("me")["rooms"][0]
    stay = {field: about[field] for field in ("description", "open") if about[field]}
    finish(not stay, f"{len(stay)} of the removed owner's changes outlast the undo: {stay}")
