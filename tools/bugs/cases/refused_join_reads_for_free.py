"""A user who is past their read quota uses up the node's whole allowance by asking to join, and all its users are refused.

A join first reads the room's whole log. That is charged to the accounts that have the room on their lists, so to nobody, and
nobody's quota is checked (`readers` in rooms/src/driver/mod.rs, `may_read` in chat/src/uplink). A refused join
forgets the room, so the next reads it all again. Eve makes a room with a log of 2 MB, closes its link, leaves, and keeps asking.
`monthly_traffic` is a twentieth of the default only to shorten the run.

With --control she keeps asking for a page of 2 MB instead.
"""

import json
import sys
import time
from typing import Any

from ..drivers.api import Answer
from ..drivers.cluster import cluster
from ..drivers.history import fill
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need

with cluster("--nodes 4 --stores 3 --set ledger.monthly_traffic=50GB") as net:
    node = net.relays[0]
    ada, eve = Bot(node, "ada"), Bot(node, "eve")
    garden = ada.do("create", name="Garden")["room"]
    room = eve.do("create", name="Shed")["room"]
    link = eve.do("link", room=room)["link"]
    for _ in range(500):
        eve.do("describe", room=room, description="\U00020000" * 1000)
    eve.do("close_links", room=room)
    eve.do("leave", room=room)
    fill([node], ["large"], 32, 64_000)
    fill([ada], ["general"], 3)
    need(node.call("PUT", "/v1/users/eve/quota", json.dumps({"read": 10_000_000}))[0] == 204, "set-up: no quota")

    def used() -> Any:
        return next(it["used"]["read"] for it in node.call("GET", "/v1/users")[1]["users"] if it["name"] == "eve")

    def received() -> Any:
        return node.call("GET", "/v1/status")[1]["counters"]["wire_bytes_received"]

    while eve.page("large")[0] == 200:
        pass
    before, began, count = (used(), received()), time.monotonic(), 0
    answer: Answer = (200, {})
    while time.monotonic() < began + (30 if CONTROL else 120) and answer[0] == 200:
        for _ in range(10):
            eve.page("large") if CONTROL else eve.ask("join", link=link)
            time.sleep(0.01)
        count, answer = count + 10, ada.page("general")
    print(
        f"{count} calls in {time.monotonic() - began:.0f} s: the node fetched {(received() - before[1]) / 1e6:.0f} MB, and {used() - before[0]} B counted for Eve"
    )
    for _ in range(0 if CONTROL or answer[0] == 200 else 100):
        eve.ask("join", link=link)
        time.sleep(0.1)
    time.sleep(15)
    answers = [ada.page("general"), ada.ask("messages", room=garden), ada.ask("send", room=garden, text="hello")]
    for name, (status, body) in zip(("page", "messages", "send"), answers):
        print(f"15 s later Ada's {name} gets {status} {body.get('message', '')}")
refused = sum(status != 200 for status, _ in answers)
print(f"refused={refused} of 3")
sys.exit(refused > 0)
