"""When two of five keepers fail together, whole pages are refused until one is back, voted out or given up.

--control: one keeper fails.
"""

from ..drivers.network import Network
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    *stores, relay = net.start(5, 1)
    need(relay.publish("general", "hello")[0] == 201, "set-up: a publish was refused")
    for store in stores[-1 if CONTROL else -2 :]:
        store.kill()
    is_served = within(30, lambda: relay.page("general")[0] == 200)
    finish(is_served, f"30 s after the failure, a whole page is {'served' if is_served else 'refused'}")
