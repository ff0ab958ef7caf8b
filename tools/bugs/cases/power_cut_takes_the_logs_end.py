"""If older backups are written over three logs after a power cut that took the last second of `log-end`, pages have holes.

The backups are made just before that second, and every file keeps its inode. The cut takes every write that was not synced.
Nobody gives anything up, so pages must be whole or refused. --control: they keep their logs.
"""

import shutil
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, demand_no_hole
from ..drivers.mains import Mains
from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, assume, each, say

with Network(bootstraps=3) as net:
    stores = [net.add("1GB") for _ in range(3)]
    mains = [Mains(net, it, it.data) for it in stores]
    for it in mains:
        it.start()
    ready(*stores)
    acked = fill(stores, TOPICS, 48)
    time.sleep(20)
    for store in stores:
        copy(store.data / "log", store.home / "backup")
    synced, began = [(it.data / "log-end").read_bytes() for it in stores], time.monotonic()
    acked |= fill(stores, TOPICS, 6)
    each(Node.power_cut, stores)
    assume(time.monotonic() - began < 1, "the cut came too late")
    for it, store, note in zip(mains, stores, synced, strict=True):
        it.lose(store.data)
        say(store, "has lost its note:", (store.data / "log-end").read_bytes() == note)
        if not CONTROL:
            shutil.copytree(store.home / "backup", store.data / "log", dirs_exist_ok=True)
        it.start()
    demand_no_hole(stores, acked)
