"""A message that its sender repeats after a restart is kept for a retention from then, and so are others' reactions to it.

The retention is 30 s. --control: there is no repeat.
"""

import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, finish, need, within

with cluster("--nodes 6 --stores 3 --set store.retention=30s") as net:
    ada, bob, cy = (Person(node, name, rate=UNLIMITED) for node, name in zip(net.relays, ("ada", "bob", "cy")))
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)

    def send() -> Any:
        return bob.do("send", room=room, text="vote here", key="k")["id"]

    message, began = send(), time.monotonic()
    need(within(5, lambda: ada.all_texts(room)), "set-up: the message did not come")
    ada.do("react", room=room, message=message, emoji="👍")
    bob.node.restart()
    time.sleep(max(0, began + 25 - time.monotonic()))
    if not CONTROL:
        send()
        need(time.monotonic() < began + 29, "set-up: the repeat came as the reaction expired")
    time.sleep(20)
    cy.do("join", link=link)
    shown = cy.messages(room)
    need(shown or CONTROL, "set-up: the message has expired")
    bare = [it for it in shown if not it.get("reactions")]
    finish(not bare, f"a newcomer is shown {len(bare)} messages without their reactions")
