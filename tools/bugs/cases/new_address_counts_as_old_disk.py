"""A store that is restarted with another `address` does not resume, and calls its own sound disk "empty, old or damaged".

Five stores, of which two have been off for a while. All publishes and pages are served. A third is stopped, gets another port in `address`
and `listen`, and is started at once, from the same folder on the same machine. It now waits for the two, and so all is refused.

--control restarts it with the address that it had.
"""

import sys
import time

from operator_rooms import need, stores, verdict
from ops import network, say, within

with network() as net:
    a, b, _, *off = stores(net, 5)
    time.sleep(4)
    need(set(net.fill(100)) == {201}, "publishes were refused")
    for it in off:
        it.stop()
        time.sleep(20)
    need(set(net.fill(16)) == {201} and not any(net.read([a])), "not all is served before the restart")
    b.stop()
    if "--control" not in sys.argv:
        b.edit(b.address, f"{net.ip}:{next(net.ports) + 1}")
    b.start()
    within(30, b.ready)
    time.sleep(3)
    say("health:", b.health())
    taken, page = net.fill(16)[201], a.page("t0")[0]
    verdict(taken < 16 or page != 200, f"after the restart {taken} of 16 publishes are taken, and a page gets {page}")
