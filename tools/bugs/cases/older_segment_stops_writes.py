"""A store whose disk refuses writes recovers without a restart (P57), and its health names the true cause (P45).

A copy of a running store's newest segment is renamed over it, as `rsync` or a `mv` from another disk does. Messages have
come since the copy was made. The store notes the damage, but keeps the old descriptor, so every sync fails until it is
restarted. It blames its disk, and copies nothing back. Among three stores, no publish is taken.

--control writes the same copy in place, as `cp` does, which the store mends by itself.
"""

import shutil
import sys
import time

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.steps import CONTROL, within

with Network(bootstraps=3) as net:
    store, *_, relay = net.grow(*["20GB"] * 3, None)
    time.sleep(3)
    acked = fill([relay], ["general"], 100)
    segment, copy = max(store.data.glob("log/*.log")), net.folder / "copy"
    shutil.copyfile(segment, copy)
    acked |= fill([relay], ["general"], 20)
    if CONTROL:
        shutil.copyfile(copy, segment)
    else:
        copy.rename(segment)
    recovered = within(70, lambda: relay.publish("general", "Hello")[0] == 201 and set(acked) <= store.held())
    print(store.health()[1])
    print(f"the store lacks {len(set(acked) - store.held())} messages, and takes publishes again: {recovered}")
    sys.exit(not recovered)
