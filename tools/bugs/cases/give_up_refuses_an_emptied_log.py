"""The `give-up` that health asks for is refused if the loss is of whole logs, so the command line cannot end the refusal.

Three stores start without their `log/`, and refuse reads. Each one's health says to run `ledgerpost give-up` with its own
id. The command takes that only from a store whose log counts damage, and a new or older log counts none.

--older puts back an older `log/` instead. --control cuts a segment short.
"""

import shutil
import sys
import time

from ..drivers.history import fill
from ..drivers.losses import TOPICS, copy, cut_segment, start_refusing
from ..drivers.network import Network
from ..drivers.programs import ledgerpost
from ..drivers.steps import CONTROL, within

with Network(bootstraps=3) as net:
    stores = net.grow(*["1GB"] * 3)
    fill(stores, TOPICS, 48)
    time.sleep(3)
    for store in stores:
        copy(store.data / "log", store.home / "backup")
    fill(stores, TOPICS, 48)
    time.sleep(3)
    for store in stores:
        store.stop()
    for store in stores:
        if CONTROL:
            cut_segment(store)
            continue
        shutil.rmtree(store.data / "log")
        if "--older" in sys.argv:
            copy(store.home / "backup", store.data / "log")
    start_refusing(stores)
    for store in stores:
        done = ledgerpost("give-up", store.id, "--config", store.config)
        print((done.stdout + done.stderr).strip())
    is_served = within(20, lambda: all(it.ready() for it in stores) and stores[0].page("one")[0] == 200)
    print("pages are served" if is_served else "reads are still refused after give-up on every store")
    sys.exit(not is_served)
