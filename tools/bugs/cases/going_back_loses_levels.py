"""A room's level of notifications must outlast going back to 0.5.0 and upgrading again, as its name and rooms do.

The level is set under this release. With --control the node is restored from the same copy, but never runs 0.5.0 again.
"""

import shutil
import time
from pathlib import Path

from ..drivers.api import Json
from ..drivers.backups import back_up, confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import BINARY, old_release
from ..drivers.steps import CONTROL, finish

OLD = old_release()
with OperatedNetwork(OLD) as net:
    store = net.stores()[1]
    grace = User(store, "grace")
    room = grace.do("create", name="First")["room"]
    store.stop()
    copy = back_up(store, "copy", data=True)

    def run(binary: Path) -> Json:
        store.program = binary
        confirm(store.start())
        return grace.caught_up()

    run(BINARY)
    grace.do("notify", room=room, level="all")
    time.sleep(7)
    store.stop()
    shutil.rmtree(store.home)
    shutil.copytree(copy, store.home)
    run(BINARY if CONTROL else OLD)
    grace.do("create", name="Second")
    time.sleep(7)
    store.stop()
    level = next(it["notify"] for it in run(BINARY)["rooms"] if it["id"] == room)
    finish(level == "all", f"the level is {level}")
