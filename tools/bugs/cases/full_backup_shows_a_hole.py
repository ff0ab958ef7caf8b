"""Just after a complete backup of `log/` is copied back, whole pages lack the messages that it restores.

Three stores lose the end of a segment, and refuse reads. One operator stops a store, copies a complete backup over its
`log/` with `cp -a`, and starts it. The index of the short segment stays. Each page must be whole or refused.

--control: only the segment is put back.
"""

import sys
import time

from ..drivers.history import fill, missing
from ..drivers.losses import TOPICS, copy, cut_segment, start_refusing
from ..drivers.network import Network
from ..drivers.steps import CONTROL, need, within

with Network(bootstraps=3) as net:
    first, *_ = stores = net.grow(*["1GB"] * 3)
    acked = fill(stores, TOPICS, 96)
    time.sleep(3)
    for store in stores:
        store.stop()
    copy(first.data / "log", first.home / "backup")
    put_back, *_others = [cut_segment(it) for it in stores]
    start_refusing(stores)
    time.sleep(3)
    first.stop()
    if CONTROL:
        put_back()
    else:
        copy(f"{first.home}/backup/.", first.data / "log")
    first.start()
    holes: list[int | None] = []

    def is_whole() -> bool:
        holes.append(missing([first], acked))
        return holes[-1] == 0

    ended = within(40, is_whole)
    worst = max(it or 0 for it in holes)
    need(ended or worst, "set-up: pages stay refused")
    print(f"whole pages lacked {worst} of {len(acked)} acknowledged messages")
    sys.exit(bool(worst))
