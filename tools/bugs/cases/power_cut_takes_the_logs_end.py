"""If older backups are written over three logs after a power cut that took the last second of `log-end`, pages have holes.

The backups are made just before that second, and every file keeps its inode. Nobody gives anything up, so pages must be whole
or refused. --control: they keep their logs.
"""

import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, demand_no_hole
from ..drivers.network import Network
from ..drivers.steps import CONTROL, need

with Network(bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 48)
    time.sleep(20)
    for store in stores:
        copy(store.data / "log", store.home / "backup")
    synced = [(it.data / "log-end").read_bytes() for it in stores]
    began = time.monotonic()
    acked |= fill(stores, TOPICS, 6)
    for store in stores:
        store.power_cut()
    need(time.monotonic() - began < 1, "set-up: the cut came too late")
    for store, note in zip(stores, synced, strict=True):
        (store.data / "log-end").write_bytes(note)
        if not CONTROL:
            copy(f"{store.home}/backup/.", store.data / "log")
        store.start()
    demand_no_hole(stores, acked)
