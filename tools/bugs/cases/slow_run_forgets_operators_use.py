"""A store that ran with a clock a month behind forgets how much of its disk another operator uses, once it starts with the right one.

The saved lead over the slow clock is added to the right clock, and to the neighbours' too, so they bear the jump out.

--control: the clock stays right.
"""

import time

from founded import network, ready
from harness import fill, need
from leads_net import CONTROL, finish, start
from suspects_drivers import DAY, Clock

with network() as net:
    here, there, _ = start(net, 3, size="100MB")
    used = lambda: sum(it["disk"]["used"] for it in here.call("GET", "/v1/operators")[1]["operators"] if not it["own"])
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
