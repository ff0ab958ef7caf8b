"""A room whose log takes over 8 s to read can never be joined through a node that has no member of it, however often that is retried.

A join waits for a whole read of the log, and is refused after 8 s (`PATIENCE` in rooms/src/driver/jobs.rs). The room is then
deserted, so the node drops all that it has read (`poll` in driver/mod.rs), and the retry begins anew. Each member's joining,
renaming and renewal is one message of the log. Here three plain members make 24,000 by renaming themselves, at the default rate.
Dee's node has round trips of 100 ms.

With --control they make 2,400.
"""

import sys
import time
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.node import Node
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need, within

with cluster("--nodes 4 --stores 3") as net:
    ada, far = Bot(net.stores[0], "ada"), net.relays[0]
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]

    def churn(node: Node) -> Any:
        eve = Bot(node, "eve")
        eve.do("join", link=link)
        for turn in range(800 if CONTROL else 8000):
            eve.do("rename", name=str(turn).ljust(64, "\U00020000"))
            time.sleep(0.005)
        return next(it["used"]["publish"] for it in node.call("GET", "/v1/users")[1]["users"] if it["name"] == "eve")

    print(f"the log has about {sum(each(churn, net.stores)) / 1e6:.0f} MB")
    far.kill()
    config = far.config
    config.write_text(config.read_text().replace('rtt = "0s"', 'rtt = "200ms"'))
    far.start()
    need(within(30, lambda: far.ready() and far.page("x")[0] == 200), "set-up: the node did not return")
    dee, began = Bot(far, "dee"), time.monotonic()
    need(dee.page("x")[0] == 200, "set-up: no page")
    print(f"a page takes {time.monotonic() - began:.2f} s there")

    def received() -> Any:
        return far.call("GET", "/v1/status")[1]["counters"]["wire_bytes_received"]

    for tries in range(1, 7):
        began, before = time.monotonic(), received()
        status, answer = dee.ask("join", link=link)
        print(
            f"join: {status} after {time.monotonic() - began:.1f} s and {(received() - before) / 1e6:.1f} MB  {answer.get('message', '')}"
        )
        if status == 200:
            break
        time.sleep(1)
print(f"joined={int(status == 200)} after {tries} tries")
sys.exit(status != 200)
