"""Stores that have each recovered from a lost log refuse reads after a clean restart (P50).

Three stores keep messages for 10 s, and all have expired. Each in turn loses its `log/`, catches up and is ready. There
was nothing to copy, so its note in memory still has the old log's last arrival. At the next start each takes that for a
new loss. After all three are stopped and started, they refuse reads until an operator gives up.

--restore puts back the whole data folder from a backup instead. --control publishes before the restart.
"""

import shutil
import sys
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, each, need, within

with Network(("store", 'retention = "10s"'), bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    fill(stores, TOPICS, 48)
    for store in stores:
        store.stop()
        copy(store.data, store.home / "backup")
        store.start()
    ready(*stores)
    fill(stores, TOPICS, 48)
    need(within(90, lambda: not any(net.folder.glob("*/data/log/*.log"))), "set-up: the messages did not expire")
    for store in stores:
        store.stop()
        if "--restore" in sys.argv:
            shutil.rmtree(store.data)
            copy(store.home / "backup", store.data)
        else:
            shutil.rmtree(store.data / "log")
        store.start()
        ready(*stores)
        time.sleep(5)
    need(stores[0].page("one")[0] == 200, "set-up: pages are refused before the restart")
    if CONTROL:
        fill(stores, TOPICS, 3)
    each(lambda store: store.stop(), stores)
    for store in stores:
        store.start()
    is_served = within(30, lambda: all(it.ready() for it in stores) and stores[0].page("one")[0] == 200)
    refusing = sum("refusing reads" in str(it.health()[1]) for it in stores)
    print("pages are served" if is_served else f"{refusing} of 3 stores refuse reads after a clean restart")
    sys.exit(not is_served)
