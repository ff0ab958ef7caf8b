"""Older backups that are written over three logs after a power cut must show, though every file keeps its inode.

Each store keeps its `state.redb`, and its first start is cut short too. Nobody gives anything up, so pages must be whole or
refused. --control: they keep their logs.
"""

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
            copy(f"{store.home}/backup/.", store.data / "log")
        store.start()
        time.sleep(1)
        store.power_cut()
    for store in stores:
        store.start()
    demand_no_hole(stores, acked)
