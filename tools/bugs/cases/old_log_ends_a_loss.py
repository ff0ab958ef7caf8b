"""An older backup of `log/` passes for the lost files, and all stores then serve whole pages with a hole.

Three stores lose the end of a segment. They refuse reads, and take a few more publishes. One operator stops a store, and
copies an older backup over its `log/` with `cp -a`. Nobody gives anything up, so pages must be whole or refused.

--control: the backup has all that was lost.
"""

import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, cut_segment, demand_no_hole, start_refusing
from ..drivers.network import Network
from ..drivers.steps import CONTROL

with Network(bootstraps=3) as net:
    first, *_ = stores = net.grow(*["1GB"] * 3)
    backup = first.home / "backup"
    acked = fill(stores, TOPICS, 48)
    time.sleep(2)
    if not CONTROL:
        copy(first.data / "log", backup)
    acked |= fill(stores, TOPICS, 48)
    time.sleep(3)
    for store in stores:
        store.stop()
    if CONTROL:
        copy(first.data / "log", backup)
    for store in stores:
        cut_segment(store)
    start_refusing(stores)
    acked |= fill(stores, TOPICS, 6)
    time.sleep(2)
    first.stop()
    copy(f"{backup}/.", first.data / "log")
    first.start()
    demand_no_hole(stores, acked)
