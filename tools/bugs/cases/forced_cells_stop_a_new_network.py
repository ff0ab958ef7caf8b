"""A new network does not begin if its first three stores set `cells = 2`.

--control: they set `cells = 1`.
"""

from ..drivers.network import Network
from ..drivers.steps import CONTROL, finish, need, within

CELLS = f"cells = {1 if CONTROL else 2}\n"
with Network() as net:
    stores = [net.launch(f"store{number}", "1GB", edit=lambda text: CELLS + text) for number in range(3)]
    within(30, lambda: all(store.ready() for store in stores))
    need(all(store.child.poll() is None for store in stores), "set-up: a store did not start")
    count = sum(store.ready() for store in stores)
    finish(count == 3, f"{count} of 3 stores got ready")
