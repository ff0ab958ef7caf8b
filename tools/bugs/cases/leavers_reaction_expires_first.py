"""A message that its sender repeats after a restart outlives the reaction of one who has left the room.

The retention is 30 s. --control: she stays.
"""

import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, finish, need, within

with cluster("--nodes 6 --stores 3 --set store.retention=30s") as net:
    ada, bob, cy = (Person(node, name, rate=UNLIMITED) for node, name in zip(net.relays, ("ada", "bob", "cy")))
    room = bob.do("create", name="Garden", kind="public")["room"]
    link = bob.do("link", room=room)["link"]
    ada.do("join", link=link)

    def send() -> Any:
        return bob.do("send", room=room, text="vote here", key="k")["id"]

    message, began = send(), time.monotonic()
    ada.do("react", room=room, message=message, emoji="👍")
    if not CONTROL:
        ada.do("leave", room=room)
    bob.node.restart()
    need(within(10, lambda: bob.messages(room)[0]["reactions"]), "set-up: the reaction does not show")
    time.sleep(max(0, began + 22 - time.monotonic()))
    send()
    time.sleep(20)
    cy.do("join", link=link)
    shown = cy.messages(room)
    need(len(shown) == 1, "set-up: the message has expired")
    finish(shown[0]["reactions"], f"a newcomer is shown the message with {len(shown[0]['reactions'])} reactions")
