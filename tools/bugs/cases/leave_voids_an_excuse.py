"""A store that has long been dead does not block its topics when its fellows restart (P52), and `leave` waits rather than
leave a group short (P107).

Six stores. One dies, and is excused by all. Three more lose power, and 3 s later a fifth is told to leave. It does,
though four of the six are down. The three start again, and the leaver runs on. No disk was lost, but the excuse has not
passed to the new groups, so some wait for the dead store until an operator gives it up.

--after has the leave come first, and the power fail 1 s after it. --control has no leave.
"""

import sys
import time

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.steps import CONTROL, each, need, within

TOPICS = [f"t{n}" for n in range(200)]

with Network(bootstraps=3) as net:
    *stores, relay = net.grow(*["20GB"] * 6, None)
    *staying, leaver, dead = stores
    time.sleep(4)
    fill([relay], TOPICS, len(TOPICS))
    dead.crash()

    def excuses(store: Node) -> bool:
        return dead.id in store.status()["store"]["replica"]["excused"]

    need(within(40, lambda: all(map(excuses, [*staying, leaver]))), "set-up: the dead store was not excused")
    time.sleep(5)

    def leave() -> None:
        if not CONTROL:
            need(leaver.call("POST", "/v1/leave")[0] == 202, "set-up: the leave was refused")

    if "--after" in sys.argv:
        leave()
        need(within(30, lambda: relay.status()["stores"] == 5), "set-up: the store did not leave")
        time.sleep(1)
    for store in staying[:3]:
        store.power_cut()
    time.sleep(3)
    if "--after" not in sys.argv:
        leave()
    time.sleep(10)
    print("stores listed during the power cut:", relay.status()["stores"])
    for store in staying[:3]:
        store.start()
    within(45, lambda: all(it.ready() for it in staying))
    unready = [it for it in staying if not it.ready()]
    print(*(it.health()[1] for it in unready[:1]))
    time.sleep(3)
    pages = sum(it[0] != 200 for it in each(relay.page, TOPICS, 200))
    publishes = sum(it[0] != 201 for it in each(lambda topic: relay.publish(topic, "again"), TOPICS, 200))
    print(f"{len(unready)} stores wait; of {len(TOPICS)} topics, {pages} refuse pages and {publishes} publishes")
    sys.exit(bool(unready or pages or publishes))
