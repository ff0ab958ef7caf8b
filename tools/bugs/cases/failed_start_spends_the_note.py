"""A start that fails on a busy port makes the next one count as a power cut, so a group beside a dead store refuses its topics.

Of five stores one dies, and two are stopped and started again. At their first start another program has their API's port.
--control: the ports are free.
"""

import socket
import time

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.steps import CONTROL, each, finish, need, within

with Network() as net:
    a, b, c, d, e = net.start(5)
    fill([a, b], [f"t{n}" for n in range(8)], 100)
    time.sleep(3)
    c.stop()
    d.stop()
    e.kill()
    for node in [] if CONTROL else [c, d]:
        with socket.create_server(("127.0.0.1", node.port)):
            node.start()
            need(node.child.wait(20) == 1, "set-up: the start did not fail")
    c.start()
    d.start()
    began = time.monotonic()
    is_ready = within(60, lambda: c.ready() and d.ready())
    print(
        "ready" if is_ready else "not ready", f"after {time.monotonic() - began:.1f} s:", c.call("GET", "/v1/health")[1]
    )
    pages = sum(code != 200 for code in each(lambda n: a.page(f"t{n}")[0], range(8)))
    publishes = sum(code != 201 for code in each(lambda n: a.publish(f"t{n}", "x")[0], range(8)))
    finish(
        not pages + publishes,
        f"{pages} of 8 pages and {publishes} of 8 publishes are refused with four of five stores running",
    )
