"""A token that has expired must stop working, but its open streams go on getting a topic's new messages for up to 5 s.

Requests check the token's time. Streams end only when `expire_devices` (users/src/users/devices.rs) next looks, which
it does every 5 s. Five tokens expire a second apart, each with a stream. What is counted was published after that token's
own requests got 401.

With --control the tokens are revoked instead.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need

with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    ada, devices = Bot(node, "ada"), {}
    for n in range(5):
        device = Bot(
            node, "ada", ada.do("add_device", name=f"d{n}", expires_in="1h" if CONTROL else f"{4 + n}s")["token"]
        )
        devices[f"d{n}"] = device, device.listen("news")
    for turn in range(60):
        if CONTROL and turn % 5 == 0 and 20 <= turn <= 40:
            ada.do("revoke_device", name=f"d{turn // 5 - 4}")
        ended = [name for name, (device, _) in devices.items() if device.page("news")[0] == 401]
        need(node.publish("news", " ".join(["ended:", *ended]))[0] == 201, "set-up: a publish failed")
        time.sleep(0.2)
    need(
        len(ended) == 5 and all(heard for _, heard in devices.values()),
        "set-up: the tokens did not end, or heard nothing",
    )
    leaked = {name: sum(name in it["text"] for it in heard) for name, (_, heard) in devices.items()}
    print(leaked)
print(f"read_after_the_end={sum(leaked.values())}")
sys.exit(sum(leaked.values()) > 0)
