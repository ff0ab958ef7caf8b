"""A node whose disk is full makes an empty file for each publish whose key it cannot save, and keeps it for 10 minutes.

--control: the disk has room.
"""

import asyncio
import sys

from ..drivers.disks import forbid_writes
from ..drivers.sessions import session
from ..drivers.steps import CONTROL, need


async def run() -> bool:
    async with session(3, 1) as (net, calls):
        [node] = net.nodes[3:]
        is_full = not CONTROL
        forbid_writes(node, is_full)
        for number in range(100):
            status, _ = await calls.publish(node, "t", "text", str(number))
            need(status == (503 if is_full else 201), f"set-up: a publish got {status}")
        forbid_writes(node, False)
        status, _ = await calls.publish(node, "t", "text", "0")
        need(status == 201, f"with room again, a retry got {status}")
        empty = sum(it.stat().st_size == 0 for it in (node.data / "idempotency").iterdir())
        print(f"100 publishes have left {empty} empty files")
        return empty > 0


sys.exit(asyncio.run(run()))
