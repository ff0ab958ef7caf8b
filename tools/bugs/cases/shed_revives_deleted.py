"""Somebody with only a public room's link brings back others' deleted messages, and takes away ones that stand, on all nodes.

Past 64 MiB of records that need no right, a room drops all such records of the node that brought most (`shed` in
rooms/src/room/intake.rs). Those include each deletion that a user of that node made of their own message, and the list of the
messages that a removal lets stand. Eve imports an export whose entry for the room lists 4,000 removals, so that each of her
renames is a record of 64 KB, and renames herself 1,200 times, at the default rate. A ban with a purge mends nothing.

With --control she does the same with an export that lists none.
"""

import os
import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.exports import export, from_text
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 4 --stores 3") as net:
    home, far = net.relays[0], net.stores[0]
    ada, cy, fay, eve = (Bot(home, it) for it in ("ada", "cy", "fay", "eve"))
    bob = Bot(far, "bob")
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    for it in (bob, cy, fay):
        it.do("join", link=link)
    cy.do("send", room=room, text="stays")
    fay.do("delete", room=room, message=fay.do("send", room=room, text="my password")["id"])
    ada.do("remove", room=room, who=cy.account)
    need(within(10, lambda: bob.texts(room) == ada.texts(room) == ["stays"]), "set-up: the room is not as expected")

    eve.do("import", account=export(eve, os.urandom(32), [from_text(link)[:-1]], 0 if CONTROL else 4000))
    eve.do("join", link=link) if CONTROL else eve.do("send", room=room, text="hi")
    began = time.monotonic()

    def used() -> Any:
        return next(it for it in home.call("GET", "/v1/users")[1]["users"] if it["name"] == "eve")["used"]

    for turn in range(1, 6000):
        eve.do("rename", name=f"eve{turn}")
        time.sleep(0.012)
        if turn % 50 == 0 and (turn >= 1200 if CONTROL else used()["publish"] > 76e6 or time.monotonic() > began + 150):
            break
    print(f"{turn} renames in {time.monotonic() - began:.0f} s, {used()['publish'] / 1e6:.0f} MB of her quota")
    need(CONTROL or used()["publish"] > 76e6, "set-up: too slow")
    ada.do("remove", room=room, who=eve.account, ban=True, purge=True)
    time.sleep(15)
    late = Bot(net.stores[1], "dee")
    late.do("join", link=link)
    wrong = 0
    for it in (ada, bob, late):
        texts = it.texts(room)
        print(f"{it.name} is shown {texts}")
        wrong += texts != ["stays"]
print(f"wrong_rooms={wrong} of 3")
sys.exit(wrong > 0)
