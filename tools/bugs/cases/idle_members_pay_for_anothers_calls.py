"""A user who is past their read quota spends that of an idle user of the same room, until that one is refused too.

A call that names an unknown message has the node read the room anew, and every member on the node is charged for those reads
(`missing` in chat/src/view, `on_reply` in chat/src/uplink). They go ahead while any member may read, so the
caller's own quota does not stop them. Ada has a quota of 2 MB and does nothing, and nothing is sent in the room.

With --control Eve asks for the room's members instead.
"""

import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.history import fill
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    ada, eve = Bot(node, "ada", quota={"read": 2_000_000}), Bot(node, "eve", quota={"read": 10_000})
    room = ada.do("create", name="Garden", kind="public")["room"]
    eve.do("join", link=ada.do("link", room=room)["link"])
    fill([node], ["large"], 1, 20_000)
    need(within(10, lambda: eve.page("large")[0] == 429), "set-up: Eve is within her quota")

    def used() -> Any:
        return next(it["used"]["read"] for it in node.call("GET", "/v1/users")[1]["users"] if it["name"] == "ada")

    before, began = used(), time.monotonic()
    for _ in range(4500):
        eve.ask("members", room=room) if CONTROL else eve.ask("mark_read", room=room, message="00000000")
        time.sleep(0.01)
    status, answer = ada.page("general")
    print(f"after {time.monotonic() - began:.0f} s Ada's page gets {status} {answer.get('message', '')}")
    spent = used() - before
print(f"charged_to_ada={spent}B")
sys.exit(spent > 100_000)
