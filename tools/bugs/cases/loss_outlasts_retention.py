"""Reads stay refused after all that three keepers may have lost has expired.

Three stores keep messages for a minute. Two lose their disks, and the third the end of a segment, so all refuse reads.
The third's damaged `log/` is then moved away. A minute after the retention is over, pages must be served again.

--control: the damaged log stays.
"""

import shutil
import sys
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, cut_segment, start_refusing
from ..drivers.network import Network
from ..drivers.steps import CONTROL, within

with Network(("store", 'retention = "60s"'), bootstraps=3) as net:
    first, *others = stores = net.grow(*["1GB"] * 3)
    fill(stores, TOPICS, 96)
    time.sleep(3)
    for store in stores:
        store.stop()
    cut_segment(first)
    for store in others:
        shutil.rmtree(store.data)
    start_refusing(stores)
    time.sleep(3)
    first.stop()
    if not CONTROL:
        shutil.rmtree(first.data / "log")
    first.start()
    is_served = within(120, lambda: all(it.ready() for it in stores) and first.page("one")[0] == 200)
    print("pages are", "served" if is_served else "still refused after twice the retention")
    sys.exit(not is_served)
