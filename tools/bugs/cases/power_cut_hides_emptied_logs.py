"""Three of three stores that lose power and their `log/` soon after their first messages serve empty history as whole.

Their saved state stays, and shows that they had a log. It has not been saved since the first message came.

--control: they are stopped before the power goes.
"""

import shutil
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, demand_no_hole
from ..drivers.network import Network
from ..drivers.steps import CONTROL

with Network(bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    time.sleep(5)
    acked = fill(stores, TOPICS, 48)
    time.sleep(5)
    for store in stores:
        if CONTROL:
            store.stop()
        store.power_cut()
    for store in stores:
        shutil.rmtree(store.data / "log")
        store.start()
    demand_no_hole(stores, acked)
