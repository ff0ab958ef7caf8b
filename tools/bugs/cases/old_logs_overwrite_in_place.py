"""Older backups that are written over three logs after a power cut must show, though every file keeps its inode.

Each store keeps its `state.redb`, and its first start is cut short too. Nobody gives anything up, so pages must be whole or
refused. --control: they keep their logs.
"""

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
            copy(f"{store.folder}/backup/.", store.data / "log")
        store.start()
        time.sleep(1)
        store.power_cut()
    for store in stores:
        store.start()
    demand_no_hole(stores, acked)
