"""Removing a moderator from a private room with `undo` opens a closed link again, and he walks back in by it.

Ada makes a link, Bob and Cy join by it, and Bob becomes a moderator. Bob removes Cy, which closes the link. Later Ada removes
Bob with `undo`. That voids Bob's closing, and her own removal closes only the links that were open before it, so the old link
is open and is given the room's new key. Bob joins by it and reads what Ada sends 6 s after his removal. If he was banned,
a second account of his does the same.

With --control Ada removes Bob without `undo`.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need

leaks = 0
with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, cy = Person(here, "ada", rate=UNLIMITED), Person(here, "cy", rate=UNLIMITED)
    for ban in (False, True):
        bob = Person(there, f"bob{int(ban)}", rate=UNLIMITED)
        room = ada.do("create", name="Garden", kind="private")["room"]
        link = ada.do("link", room=room)["link"]
        bob.do("join", link=link)
        cy.do("join", link=link)
        ada.do("set_role", room=room, who=bob.id, role="moderator")
        bob.do("remove", room=room, who=cy.id)
        time.sleep(2)
        need(ada.do("members", room=room)["links"] == 0, "set-up: the first removal left the link open")

        ada.do("remove", room=room, who=bob.id, ban=ban, undo=not CONTROL)
        time.sleep(6)
        ada.do("send", room=room, text="not for Bob")
        links = ada.do("members", room=room)["links"]
        reader = Person(there, "other", rate=UNLIMITED) if ban else bob
        status, _ = reader.ask("join", link=link)
        read = reader.all_texts(room) if status == 200 else []
        print(
            f"ban={ban}: open links after the removal: {links}; a join by the closed link gets {status}, and reads {read}"
        )
        leaks += bool(links or read)
print(f"removals_that_reopened_a_link={leaks} of 2")
sys.exit(leaks > 0)
