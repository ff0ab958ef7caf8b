"""After a reboot, a log that is behind its store's saved state does not count as damaged, so whole pages have a hole.

Three stores are stopped just after some publishes. Two lose the end of a segment. The third is rebooted, and its `log/`
is replaced by an older backup, while `state.redb` stays. Nobody gives anything up, so pages must be whole or refused.

--control: there is no reboot.
"""

import shutil
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, cut_segment, demand_no_hole
from ..drivers.network import Network
from ..drivers.steps import CONTROL, each

with Network(bootstraps=3) as net:
    first, *others = stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 48)
    time.sleep(8)
    copy(first.data / "log", first.home / "backup")
    acked |= fill(stores, TOPICS, 48)
    time.sleep(0.5)
    each(lambda store: store.stop(), stores)
    if not CONTROL:
        net.run("mark-stopped", "--config", first.config)
        first.power_cut()
    shutil.rmtree(first.data / "log")
    copy(first.home / "backup", first.data / "log")
    for store in others:
        cut_segment(store)
    for store in stores:
        store.start()
    demand_no_hole(stores, acked)
