"""Three healthy stores of five must take publishes, though one of them was away for 20 s.

Exits with 1 while they refuse. With `--control` it is away too briefly to be fenced.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.history import fill
from ..drivers.steps import CONTROL, each

away = 2 if CONTROL else 20
with cluster("--nodes 6 --stores 5") as net:
    stores, relay = net.stores, net.relays[0]
    fill([relay], ["general"], 20)
    stores[0].kill()
    time.sleep(away)
    for store in stores[3:]:
        store.kill()
    stores[0].start()
    time.sleep(30)
    health = [store.call("GET", "/v1/health") for store in stores[:3]]
    answers = each(lambda n: relay.publish(f"topic{n}", "hello"), range(20))
    page = relay.page("general")[0]
refused = [body for status, body in answers if status != 201]
print("health:", health)
print("a page:", page, "; a refusal:", refused[:1])
print(f"{len(refused)} of {len(answers)} publishes refused, 30 s after the last fault, with three stores up")
sys.exit(bool(refused))
