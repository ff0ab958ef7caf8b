"""An acknowledged `leave` holds.

Bob, a moderator, removes Cy from a private room, and she leaves it. Ada removes Bob with `undo`. `members` now lists Cy by name as one
who is in the room, while her own node says that she is not in it and refuses another `leave`.

With --control the room is public.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, bob, cy = (
        Person(here, "ada", rate=UNLIMITED),
        Person(here, "bob", rate=UNLIMITED),
        Person(there, "cy", rate=UNLIMITED),
    )
    room = ada.do("create", name="Garden", kind="public" if CONTROL else "private")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    cy.do("join", link=link)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    bob.do("remove", room=room, who=cy.id)
    need(within(20, lambda: cy.ask("messages", room=room)[0] in (403, 404)), "set-up: the removal did not come")
    cy.do("leave", room=room)
    ada.do("remove", room=room, who=bob.id, undo=True)
    time.sleep(6)
    listed = [(it["name"], it["role"]) for it in ada.do("members", room=room)["members"] if it["account"] == cy.id]
    print(
        f"Ada sees Cy as {listed}; Cy has {len(cy.do('me')['rooms'])} rooms, and her leave gets {cy.ask('leave', room=room)}"
    )
sys.exit(bool(listed))
