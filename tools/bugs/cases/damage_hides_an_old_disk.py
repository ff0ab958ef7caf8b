"""A store on an old disk that is also damaged counts as whole once the damage is mended, and pages then have a hole.

Two of three stores lose the end of a segment. The third starts on an older backup of its data folder, whose segment was
copied only in part. All refuse reads. Its operator copies that segment again, as health says. The store still lacks what
came after the backup, and nobody gives anything up, so pages must stay refused.

--control: the backup is copied whole the first time.
"""

import shutil
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, cut_segment, demand_no_hole, start_refusing
from ..drivers.network import Network
from ..drivers.steps import CONTROL

with Network(bootstraps=3) as net:
    first, *_ = stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 48)
    time.sleep(2)
    copy(first.data, first.home / "backup")
    acked |= fill(stores, TOPICS, 48)
    time.sleep(3)
    for store in stores:
        store.stop()
    shutil.rmtree(first.data)
    copy(first.home / "backup", first.data)
    put_back, *_others = [cut_segment(it) for it in stores]
    if CONTROL:
        put_back()
    start_refusing(stores)
    first.stop()
    put_back()
    first.start()
    demand_no_hole(stores, acked)
