"""A node whose disk is full makes an empty file for each publish whose key it cannot save, and keeps it for 10 minutes.

--control: the disk has room.
"""

import sys

from harness import need
from net import main, network


async def run() -> bool:
    async with network(["store"] * 3 + ["relay"]) as net:
        [node] = net.relays
        is_full = "--control" not in sys.argv
        node.full(is_full)
        for number in range(100):
            status, _, _ = await node.pub("t", "text", str(number))
            need(status == (503 if is_full else 201), f"set-up: a publish got {status}")
        node.full(False)
        status, _, _ = await node.pub("t", "text", "0")
        need(status == 201, f"with room again, a retry got {status}")
        empty = sum(it.stat().st_size == 0 for it in (node.data / "idempotency").iterdir())
        print(f"100 publishes have left {empty} empty files")
        return empty > 0


main(run())
