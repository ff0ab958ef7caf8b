"""Stores whose syncs take 200 ms, however much is written, must take ten messages of 60 kB a second.

That is 600 kB/s, and one sync could cover all that waits. `--control` has quick syncs.
With `small` the same bytes come in messages of 5 kB, which fails in only some runs. With `--slower` a sync takes 300 ms.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from ..drivers.operators import OperatedNetwork
from ..drivers.programs import library
from ..drivers.steps import CONTROL, say

SIZE, RATE, SECONDS = (5000, 120, 15) if "small" in sys.argv else (60_000, 10, 15)
with OperatedNetwork() as net:
    disk = {
        "LD_PRELOAD": library(net.folder, "slow_sync.c"),
        "SYNC_MS": "0" if CONTROL else "300" if "--slower" in sys.argv else "200",
    }
    net.invite("b")
    net.invite("c")
    stores = [net.join(name, operator).start(disk) for name, operator in zip("abc", ["founder", "b", "c"])]
    assert net.all_ready(90) and net.fill(20) == {201: 20}, "set-up: the network does not serve"
    time.sleep(3)
    began = time.monotonic()

    def publish(n: int) -> None:
        time.sleep(max(0, began + n / RATE - time.monotonic()))
        net.write(stores[n % 3], f"t{n % 32}", SIZE)

    with ThreadPoolExecutor(200) as pool:
        list(pool.map(publish, range(RATE * SECONDS)))
say(dict(net.refused))
print(f"{net.refused.total()} of {RATE * SECONDS} publishes were refused")
sys.exit(bool(net.refused))
