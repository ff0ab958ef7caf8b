"""The retry of a numbered publish is a second message, after a backup from just before its first try is restored.

The backup is taken while the node runs, and its copy takes the data folder's place.
--in-place: the backup's files are written over the node's, which looks like a disk that was rolled back whole.
--power-cut: the node loses its shared memory too.
--control: nothing is restored.
"""

import shutil
import sys
from typing import Any

from harness import need
from net import Node, main, network
from stress_ws import Link


async def publish(node: Node, number: int, first_run: int | None = None) -> tuple[int, dict[str, Any]]:
    """The node's run, and its answer."""
    link = await Link.open(node, node.auth["Authorization"].split()[1])
    sequence = {"producer": 7, "number": number, "floor": number, "first_run": first_run}
    link.send(type="publish", tag=1, topic="t", text=f"message {number}", sequence=sequence)
    answer = await link.receive()
    link.close()
    return link.hello["run"], answer


async def run() -> bool:
    async with network(["store"] * 3 + ["relay"]) as net:
        [node] = net.relays
        await publish(node, 1)
        await node.backup()
        first_run, answer = await publish(node, 2)
        need(answer["type"] == "published", f"set-up: the first try got {answer}")
        await node.kill(power="--power-cut" in sys.argv)
        if "--in-place" in sys.argv and "--control" not in sys.argv:
            shutil.copytree(node.home / "old", node.data, dirs_exist_ok=True)
        elif "--control" not in sys.argv:
            node.restore()
        node.start()
        await node.ready()
        _, answer = await publish(node, 2, first_run)
        need(answer.get("error") in (None, "invalid"), f"set-up: the retry got {answer}")
        copies = sum(it["text"] == "message 2" for it in await net.walk("t"))
        print(f"the retry got {answer.get('error', 'a receipt')}, and history has {copies} of it")
        return copies != 1


main(run())
