"""A new subscriber is refused if her node's feed of the topic is over 8 s behind.

As lagging_feed_gives_old_messages, with twice the backlog. She waits until the shared stream has all of it, though she is owed none.

Promise: in calm, honest requests are served (P46). --control: the relay has no earlier subscriber.
"""

import time

from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, finish

with Network() as net:
    net.start(5, size="20GB", irc=False, edit=lambda it: f'uplink = "4Mbit/s"\n{it}')
    writer, reader = net.start(0, 2, irc=False)
    time.sleep(10)
    if not CONTROL:
        reader.listen("t")
    for _ in range(200):
        assume(writer.publish("t", "old".ljust(50_000))[0] == 201, "a publish was refused")
    time.sleep(3)
    status = reader.try_to_listen("t")[0]
    finish(status == 200, f"the new subscriber gets {status}")
