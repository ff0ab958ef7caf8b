"""A power cut takes back an acknowledged read mark, and what was read is unread again. No file is lost.

Bob marks Ada's message as read as soon as it comes, as a chat client does. Two seconds later his node loses power. A change that comes within
250 ms of the last sync of `rooms.db` is not synced, and on a quiet node nothing syncs it later. The power cut is that of volatile.c, which takes
what was not synced. Needs `cc`.

--control: he marks the message a second after it comes, and the power fails in the same way.
"""

import asyncio
import json
import sys
from collections.abc import Awaitable, Callable

from ..drivers.api import Json
from ..drivers.mains import Mains
from ..drivers.network import Network
from ..drivers.node import Node
from ..drivers.sessions import Session, session
from ..drivers.steps import CONTROL

TRIALS = 5


async def person(calls: Session, node: Node, name: str) -> Callable[..., Awaitable[Json]]:
    token = (await calls.call(node, "POST", "/v1/users", json.dumps({"name": name})))[1]["token"]

    async def do(call: str, **fields: object) -> Json:
        for _ in range(100):
            status, answer = await calls.call(
                node, "POST", f"/v1/chat/{call}", json.dumps(fields), {"Authorization": f"Bearer {token}"}
            )
            if status not in (0, 429, 503):
                break
            await asyncio.sleep(0.3)
        assert status == 200, f"set-up: {name}'s {call} got {status} {answer}"
        return answer

    return do


async def run() -> int:
    mains: dict[Node, Mains] = {}

    def plug_in(net: Network) -> None:
        for node in net.nodes:
            mains[node] = Mains(net, node, node.data, tears=True)
            mains[node].settle()

    async with session(4, 1, prepare=plug_in) as (net, calls):
        home = net.nodes[-1]
        ada, bob = await person(calls, net.nodes[0], "ada"), await person(calls, home, "bob")
        room = (await ada("create", name="garden", kind="public"))["room"]
        await bob("join", link=(await ada("link", room=room))["link"])
        back = 0
        for trial in range(TRIALS):
            await bob("messages", room=room)
            await asyncio.sleep(2)
            sent = await ada("send", room=room, text=f"hello {trial}")
            await asyncio.sleep(1 if CONTROL else 0.05)
            marked = await bob("mark_read", room=room, message=sent["id"])
            assert marked["unread"] == 0, "set-up: the mark was not taken"
            await asyncio.sleep(2)
            await asyncio.to_thread(home.power_cut)
            await asyncio.to_thread(mains[home].lose, home.data)
            mains[home].start()
            await bob("messages", room=room)
            (now,) = (await bob("me"))["rooms"]
            back += now["read"] < marked["read"] and now["unread"] > 0
    print(f"{back} of {TRIALS} acknowledged read marks went back after a power cut")
    return int(back > 0)


sys.exit(asyncio.run(run()))
