"""Three of three stores that start without their `log/` serve empty history as whole, though their saved state shows that they had one.

--control: one of them keeps its log.
"""

import shutil

from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.steps import CONTROL, finish, need, within

COUNT = 20
with Network() as net:
    stores = net.start(3)
    fill(stores, ["t"], COUNT)
    for store in stores:
        store.stop()
    for store in stores[CONTROL:]:
        shutil.rmtree(store.data / "log")
    for store in stores:
        store.start()
    within(30, lambda: stores[-1].page("t")[0] == 200)
    status, page = stores[-1].page("t")
    need(status, "set-up: the store does not answer")
    lacks = COUNT - len(page["messages"]) if status == 200 else 0
    finish(not lacks, f"a page gets {status}, and lacks {lacks} of {COUNT} acknowledged messages")
