"""If three stores get older backups of `log/` after a power cut, whole pages lack what was acknowledged since.

Each keeps its `state.redb`, and nobody gives anything up. So pages must be whole or refused. --control: they keep their logs.
"""

import shutil
import time

from core_net import network
from harness import fill
from losses_net import CONTROL, TOPICS, copy, demand_no_hole

with network() as net:
    stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 48)
    time.sleep(20)
    for store in stores:
        copy(store.data / "log", store.folder / "backup")
    acked |= fill(stores, TOPICS, 48)
    for store in stores:
        store.power_cut()
    for store in stores:
        if not CONTROL:
            shutil.rmtree(store.data / "log")
            copy(store.folder / "backup", store.data / "log")
        store.start()
    demand_no_hole(stores, acked)
