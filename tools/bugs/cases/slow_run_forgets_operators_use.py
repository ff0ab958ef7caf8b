"""A store that ran with a clock a month behind forgets how much of its disk another operator uses, once it starts with the right one.

The saved lead over the slow clock is added to the right clock, and to the neighbours' too, so they bear the jump out.

--control: the clock stays right.
"""

import time

from ..drivers.clocks import DAY, Clock
from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    here, there, _ = net.start(3, size="100MB")

    def used() -> int:
        return sum(it["disk"]["used"] for it in here.call("GET", "/v1/operators")[1]["operators"] if not it["own"])

    fill([there], [f"t{n}" for n in range(8)], 100, 30_000)
    time.sleep(3)
    before, clock = used(), Clock(net.folder)
    need(before > 2e6, f"set-up: it has counted {before} B")
    here.env = clock.env
    for offset in (0 if CONTROL else -40 * DAY, 0):
        here.stop()
        clock.set(offset)
        here.start()
        time.sleep(5)
    ready(here)
    finish(used() > before / 2, f"the other operator had used {before} B, and now {used()} B")
