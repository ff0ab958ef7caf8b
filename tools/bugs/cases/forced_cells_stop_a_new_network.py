"""A new network does not begin if its first three stores set `cells = 2`.

--control: they set `cells = 1`.
"""

from founded import network
from harness import need, within
from leads_net import CONTROL, add, finish

CELLS = f"cells = {1 if CONTROL else 2}\n"
with network() as net:
    stores = [add(net, f"store{number}", "--store", "1GB", edit=lambda text: CELLS + text) for number in range(3)]
    within(30, lambda: all(store.ready() for store in stores))
    need(all(store.child.poll() is None for store in stores), "set-up: a store did not start")
    count = sum(store.ready() for store in stores)
    finish(count == 3, f"{count} of 3 stores got ready")
