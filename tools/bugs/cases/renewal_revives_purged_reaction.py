"""A `purge` takes all of someone's reactions, for good.

Bob repeats a keyed message after a restart, so Cy's node will renew her reaction to it. That node is paused, and Ada purges Cy.
It wakes after half of the retention, which is 40 s, and the reaction is back for all. --control: Bob repeats nothing.
"""

import os
import signal
import time
from typing import Any

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, finish, need, within

with cluster("--nodes 6 --stores 3 --set store.retention=40s") as net:
    ada, bob, cy = (Person(node, name, rate=UNLIMITED) for node, name in zip(net.relays, ("ada", "bob", "cy")))
    room = ada.do("create", name="Garden")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    cy.do("join", link=link)

    def send() -> Any:
        return bob.do("send", room=room, text="vote here", key="k")["id"]

    def reactions() -> list[Json]:
        return [emoji for it in ada.messages(room) for emoji in it.get("reactions") or []]

    cy.do("react", room=room, message=send(), emoji="💩")
    began = time.monotonic()
    need(within(5, reactions), "set-up: the reaction did not come")
    bob.node.restart()
    if not CONTROL:
        send()
    time.sleep(2)
    os.kill(cy.node.pid, signal.SIGSTOP)
    need(time.monotonic() < began + 19, "set-up: the pause came after the renewal")
    ada.do("purge", room=room, who=cy.id)
    need(not reactions(), "set-up: the purge left the reaction")
    time.sleep(max(0, began + 22 - time.monotonic()))
    os.kill(cy.node.pid, signal.SIGCONT)
    time.sleep(10)
    need(ada.all_texts(room), "set-up: the message has expired")
    back = reactions()
    finish(not back, f"{len(back)} purged reactions are back")
