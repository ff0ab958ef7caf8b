"""If three stores get older backups of `log/` after a power cut, whole pages lack what was acknowledged since.

Each keeps its `state.redb`, and nobody gives anything up. So pages must be whole or refused. --control: they keep their logs.
"""

import shutil
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, demand_no_hole
from ..drivers.network import Network
from ..drivers.steps import CONTROL

with Network(bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 48)
    time.sleep(20)
    for store in stores:
        copy(store.data / "log", store.home / "backup")
    acked |= fill(stores, TOPICS, 48)
    for store in stores:
        store.power_cut()
    for store in stores:
        if not CONTROL:
            shutil.rmtree(store.data / "log")
            copy(store.home / "backup", store.data / "log")
        store.start()
    demand_no_hole(stores, acked)
