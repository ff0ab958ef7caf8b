"""One start with a clock that is a month ahead forgets what a user has used of her quota.

--control: the clock stays right.
"""

import time
from typing import Any

from ..drivers.clocks import DAY, Clock
from ..drivers.cluster import cluster
from ..drivers.people import User
from ..drivers.steps import CONTROL, finish, need, within

with cluster("--nodes 4 --stores 3") as net:
    relay, clock = net.relays[0], Clock(net.folder)
    relay.restart()
    ada = User(relay, "ada")

    def used() -> Any:
        return next(it["used"]["publish"] for it in relay.call("GET", "/v1/users")[1]["users"] if it["name"] == "ada")

    need(ada.publish("general", "x" * 50_000)[0] == 201, "set-up: a publish was refused")
    before = used()
    relay.stop()
    clock.set(0 if CONTROL else 40 * DAY)
    relay.start(clock.env)
    need(within(30, lambda: ada.publish("general", "x")[0]), "set-up: the node did not start")
    time.sleep(5)
    clock.set(0)
    need(within(60, lambda: ada.publish("general", "x")[0] == 201), "set-up: the node did not recover")
    finish(used() >= before, f"she had used {before} B of her quota, and now {used()} B")
