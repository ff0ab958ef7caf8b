"""An edit holds on every node, and nodes show the same messages.

Bob sends a text, and edits it away. His client repeats the `send` with its key, so stores keep that for a retention from then. The edit
expires first. Every node then shows the first text again, and search finds it. The retention is 40 s.

With --removed there is no edit: Bob is removed, and joins again. The list of his messages that stay expires before the repeat, so a
newcomer lacks a message that members show. With --restart Bob's node restarts before the repeat. With --control there is no repeat.
"""

import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL

with cluster("--nodes 6 --stores 3 --set store.retention=40s") as net:
    ada, bob, cy = (Person(node, name, rate=UNLIMITED) for node, name in zip(net.relays, ("ada", "bob", "cy")))
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)

    def send() -> Any:
        return bob.do("send", room=room, text="secret", key="k")["id"]

    message, is_removed = send(), "--removed" in sys.argv
    if is_removed:
        ada.do("remove", room=room, who=bob.id)
        bob.do("join", link=link)
    else:
        bob.do("edit", room=room, message=message, text="edited")
    start = time.monotonic()

    def talk(until: float) -> None:
        while time.monotonic() < start + until:
            ada.do("send", room=room, text=".")
            time.sleep(1)

    if "--restart" in sys.argv:
        net.relays[1].kill()
        net.relays[1].start()
    talk(33)
    if not CONTROL:
        send()
    talk(60)
    cy.do("join", link=link)
    talk(65)
    member, newcomer = ([it for it in person.all_texts(room) if it != "."] for person in (ada, cy))
    print(f"a member is shown {member}, and a newcomer {newcomer}")
sys.exit(member != newcomer if is_removed else "secret" in member + newcomer)
