"""A plain user who has one room makes `users.db` grow by gigabytes, and the node's memory with it, in seconds and at no quota.

`add_device` keeps its `rooms` as given, repeats included, up to the 1 MiB of a body (`Call::AddDevice` in
chat/src/engine), and each change appends the user with all their devices (`put` in user_file.rs).
Eve adds 16 devices, each with her room 90,000 times. With the 32 that she may have, the file has 1.6 GB.

With --control each names the room once.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need

with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    eve = Bot(node, "eve")
    room, before, began = eve.do("create", name="Garden")["room"], node.resident_mib(), time.monotonic()
    statuses = [
        eve.ask("add_device", name=f"d{n}", rooms=[room[:8]] * (1 if CONTROL else 90_000))[0] for n in range(16)
    ]
    need(set(statuses) <= {200, 400, 413}, f"set-up: {statuses}")
    size, growth = (node.config.parent / "users.db").stat().st_size >> 20, node.resident_mib() - before
    print(
        f"16 calls in {time.monotonic() - began:.0f} s, and her use is {node.call('GET', '/v1/users')[1]['users'][0]['used']}"
    )
print(f"users_db={size}MiB memory=+{growth}MiB")
sys.exit(size > 16 or growth > 128)
