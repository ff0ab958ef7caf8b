"""A store whose newest segment is replaced by a copy while it runs must not acknowledge into the old file.

The operator moves the segment elsewhere, as `mv` does between disks, and leaves a link in its place. With --folder the
same is done to `log/`. The name still exists, so the store goes on appending to a file that has none.
With --control the store is stopped for the move.
"""

import shutil
import sys
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say

with OperatedNetwork() as net:
    store, other, _ = net.stores()
    assume(net.fill(20) == {201: 20}, "publishes were refused")
    if CONTROL:
        store.stop()
    log, away = store.data / "log", net.folder / "away"
    if "--folder" in sys.argv:
        shutil.copytree(log, away)
        shutil.rmtree(log)
        log.symlink_to(away)
    else:
        segment = max(log.glob("*.log"))
        shutil.copy2(segment, away)
        segment.unlink()
        segment.symlink_to(away)
    if CONTROL:
        store.start()
        assume(net.all_ready(), "the store did not catch up")
    began, short, last = time.monotonic(), 0, 0.0
    while time.monotonic() < began + 30:
        status, receipt = other.publish("general", "Hello")
        if status == 201 and store.id in receipt["copies"] and receipt["id"] not in store.held():
            short, last = short + 1, time.monotonic() - began
        time.sleep(0.1)
    say("health:", store.health())
    finish(not short, f"{short} receipts name a store whose log lacks the message, the last after {last:.1f} s")
