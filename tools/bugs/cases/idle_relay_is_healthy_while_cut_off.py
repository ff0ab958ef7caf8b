"""A relay that nobody uses is cut off from all other nodes. A minute later its health check must not say that it can serve.

--control has a publish fail first."""

import sys
import time

from ..drivers.network import Network
from ..drivers.steps import CONTROL, need

with Network() as net:
    *_, relay = net.start(3, 1, irc=False)
    time.sleep(45)
    net.cut([relay])
    time.sleep(60)
    if CONTROL:
        relay.publish("t", "x")
        time.sleep(5)
    health = relay.call("GET", "/v1/health")
    need(relay.publish("t", "x")[0] == 503, "set-up: the relay is not cut off")
    print(f"60 s after the cut, health says {health}")
    sys.exit(health[0] != 503)
