"""A new subscriber is refused beside a feed that is behind, if its sender also published before that feed began.

As lagging_feed_refuses_a_newcomer, but the sender has published one message before the first subscriber came. The shared stream
holds the whole burst for that predecessor, as the proof waits behind the burst, and says after 3 s that it is interrupted. Its
subscriber gets nothing until all has come, and the newcomer gets 503.

Promise: in calm, honest requests are served (P46).
Cause: a newcomer waits until the shared stream has given all that it had when she came.

--control: the sender has published nothing before.
"""

import time

from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, finish

with Network() as net:
    net.start(5, size="20GB", irc=False, edit=lambda it: f'uplink = "4Mbit/s"\n{it}')
    writer, reader = net.start(0, 2, irc=False)
    time.sleep(5)
    assume(CONTROL or writer.publish("t", "earlier")[0] == 201, "a publish was refused")
    first = reader.listen("t")
    time.sleep(1)
    for _ in range(200):
        assume(writer.publish("t", "old".ljust(50_000))[0] == 201, "a publish was refused")
    time.sleep(3)
    status = reader.try_to_listen("t")[0]
    finish(status == 200, f"the new subscriber gets {status}, and the first has had {len(first)} of 200")
