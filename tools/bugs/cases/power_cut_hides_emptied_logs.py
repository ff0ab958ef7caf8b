"""Three of three stores that lose power and their `log/` soon after their first messages serve empty history as whole.

Their saved state stays, and shows that they had a log. It has not been saved since the first message came.

--control: they are stopped before the power goes.
"""

import shutil
import time

from core_net import network
from harness import fill
from losses_net import CONTROL, TOPICS, demand_no_hole

with network() as net:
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
