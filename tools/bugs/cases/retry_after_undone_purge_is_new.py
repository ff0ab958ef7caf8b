"""A `send` with the same key and text is the same message, and stays deleted.

Bob, a moderator, purges Cy. She then sends two messages, and Ada deletes one. Ada removes Bob with `undo`, which voids the purge.
Cy's node restarts, and her client repeats both sends. Both get new ids: one shows twice, and the deleted text is back.

With --control Ada removes Bob without `undo`.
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
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    cy.do("join", link=link)
    ada.do("set_role", room=room, who=bob.id, role="moderator")
    cy.do("send", room=room, text="early")
    bob.do("purge", room=room, who=cy.id)
    need(within(20, lambda: not cy.all_texts(room)), "set-up: the purge did not come")

    def send() -> list[str]:
        return [cy.do("send", room=room, text=text, key=text)["id"] for text in ("kept", "deleted")]

    ids = send()
    ada.do("delete", room=room, message=ids[1])
    ada.do("remove", room=room, who=bob.id, undo=not CONTROL)
    need(within(20, lambda: bob.id not in cy.roles(room)), "set-up: the removal did not come")
    there.restart()
    again = send()
    time.sleep(6)
    texts = [it for it in ada.all_texts(room) if it != "early"]
    print(f"same ids: {ids == again}; Ada is shown {texts}")
sys.exit(ids != again or texts != ["kept"])
