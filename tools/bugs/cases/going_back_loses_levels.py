"""A room's level of notifications must outlast going back to 0.4.0 and upgrading again, as its name and rooms do.

The level is set under this release. With --control the node is restored from the same copy, but never runs 0.4.0 again.
"""

import os
import shutil
import sys
import time

from operator_rooms import User, back_up, confirm, stores, verdict
from ops import BINARY, network

OLD = os.environ["LEDGERPOST_OLD"]
with network(binary=OLD) as net:
    store = stores(net)[1]
    grace = User(store, "grace")
    room = grace.do("create", name="First")["room"]
    store.stop()
    copy = back_up(store, "copy", data=True)

    def run(binary):
        store.binary = binary
        confirm(store.start())
        return grace.caught_up()

    run(BINARY)
    grace.do("notify", room=room, level="all")
    time.sleep(7)
    store.stop()
    shutil.rmtree(store.home)
    shutil.copytree(copy, store.home)
    run(BINARY if "--control" in sys.argv else OLD)
    grace.do("create", name="Second")
    time.sleep(7)
    store.stop()
    level = next(it["notify"] for it in run(BINARY)["rooms"] if it["id"] == room)
    verdict(level != "all", f"the level is {level}")
