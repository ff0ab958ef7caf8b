"""The retry of a numbered publish is a second message, after a backup from just before its first try is restored.

The backup is taken while the node runs, and its copy takes the data folder's place.
--in-place: the backup's files are written over the node's, which looks like a disk that was rolled back whole.
--power-cut: the node loses its shared memory too.
--control: nothing is restored.
"""

import asyncio
import shutil
import signal
import sys
from typing import Any

from ..drivers.history import whole
from ..drivers.node import Node
from ..drivers.programs import sh
from ..drivers.sessions import session
from ..drivers.steps import CONTROL, need
from ..drivers.websocket import Link, allow_many_files


async def publish(node: Node, number: int, first_run: int | None = None) -> tuple[int, dict[str, Any]]:
    """The node's run, and its answer."""
    link = await Link.open(node)
    sequence = {"producer": 7, "number": number, "floor": number, "first_run": first_run}
    link.send(type="publish", tag=1, topic="t", text=f"message {number}", sequence=sequence)
    answer = await link.receive()
    link.close()
    return link.hello["run"], answer


async def run() -> bool:
    async with session(3, 1) as (net, calls):
        [node] = net.nodes[3:]
        await publish(node, 1)
        node.child.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.1)
        sh(f"cp -a {node.data} {node.home}/old")
        node.child.send_signal(signal.SIGCONT)
        first_run, answer = await publish(node, 2)
        need(answer["type"] == "published", f"set-up: the first try got {answer}")
        await asyncio.to_thread(node.power_cut if "--power-cut" in sys.argv else node.crash)
        if "--in-place" in sys.argv and not CONTROL:
            shutil.copytree(node.home / "old", node.data, dirs_exist_ok=True)
        elif not CONTROL:
            shutil.rmtree(node.data)
            (node.home / "old").rename(node.data)
        node.start()
        await calls.ready(node)
        _, answer = await publish(node, 2, first_run)
        need(answer.get("error") in (None, "invalid"), f"set-up: the retry got {answer}")
        copies = sum(it["text"] == "message 2" for it in whole(net.nodes, "t"))
        print(f"the retry got {answer.get('error', 'a receipt')}, and history has {copies} of it")
        return copies != 1


allow_many_files()
sys.exit(asyncio.run(run()))
