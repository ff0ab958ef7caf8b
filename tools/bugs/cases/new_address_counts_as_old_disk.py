"""A store that is restarted with another `address` does not resume, and calls its own sound disk "empty, old or damaged".

Five stores, of which two have been off for a while. All publishes and pages are served. A third is stopped, gets another port in `address`
and `listen`, and is started at once, from the same folder on the same machine. It now waits for the two, and so all is refused.

--control restarts it with the address that it had.
"""

import time

from ..drivers.network import free_address
from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, b, _, *off = net.stores(5)
    time.sleep(4)
    assume(set(net.fill(100)) == {201}, "publishes were refused")
    for it in off:
        it.stop()
        time.sleep(20)
    assume(set(net.fill(16)) == {201} and not any(net.read([a])), "not all is served before the restart")
    b.stop()
    if not CONTROL:
        links, table, api = b.config.read_text().partition("\n[api]\n")
        b.config.write_text(links.replace(b.address, free_address()) + table + api)
    b.start()
    within(30, b.ready)
    time.sleep(3)
    say("health:", b.health())
    taken, page = net.fill(16)[201], a.page("t0")[0]
    finish(taken >= 16 and page == 200, f"after the restart {taken} of 16 publishes are taken, and a page gets {page}")
