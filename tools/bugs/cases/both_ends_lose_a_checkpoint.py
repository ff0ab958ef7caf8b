"""A countersigned balance must never roll back, even if both ends of the link lose their disks.

--control: only the relay loses its disk.
"""

import shutil

from ..drivers.checkpoints import agree, checkpoints, rolled_back
from ..drivers.history import fill
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    nodes = net.start(5, 1)
    relay = nodes[-1]
    for node in nodes:
        node.id = node.status()["id"]
    fill([relay], [f"t{n}" for n in range(50)], 500, size=10_000)
    need(within(30, lambda: agree(nodes)), "set-up: the checkpoints did not agree")
    ours = {link: it for link, it in checkpoints(nodes).items() if link[0] == relay.id}
    link = max(ours, key=lambda it: ours[it]["owed"][relay.id])
    losers = [relay] if CONTROL else [it for it in nodes if it.id in link]
    for node in losers:
        node.kill()
        shutil.rmtree(node.data)
    for node in losers:
        node.start()
    ready(*nodes)
    is_back = within(20, lambda: not rolled_back({link: ours[link]}, checkpoints(nodes)))
    finish(is_back, f"the signed balance {'is back' if is_back else 'has rolled back'}")
