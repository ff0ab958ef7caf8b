"""Users who have each sent one large message, and are now idle, must not get other users' prompt readers dropped.

The node has its default settings. 1,500 users each publish one message of 65,000 bytes on a WebSocket, and stay connected.
Nothing happens for 20 s. Then 50 other users subscribe to a topic, read at once, and are sent one message of 60,000 bytes.
Bob publishes a message of 65,000 bytes on a new WebSocket, and resumes a topic that has 3,000 short ones.
With --control the 1,500 send the same messages over HTTP, and keep their WebSockets open all the same.
"""

import asyncio
import sys
from collections.abc import Sequence

from ..drivers.api import Json
from ..drivers.cluster import Cluster, cluster
from ..drivers.history import fill
from ..drivers.node import Node
from ..drivers.people import User
from ..drivers.steps import CONTROL, each, need
from ..drivers.websocket import Link, allow_many_files

SENDERS, READERS, LARGE, BACKLOG = 1500, 50, "x" * 65_000, 3000


async def answer(link: Link) -> Json:
    while (it := await asyncio.wait_for(link.receive(), 30))["type"] == "hello":
        pass
    return it


async def ask(link: Link, **request: object) -> Json:
    link.send(tag=1, **request)
    return await answer(link)


async def main(net: Cluster, node: Node, senders: Sequence[User], readers: Sequence[User], bob: User) -> bool:
    idle, sent = [], 0
    for n, sender in enumerate(senders):
        idle.append(await Link.open(sender))
        if CONTROL:
            sent += sender.publish(f"t{n % 50}", LARGE)[0] == 201
        else:
            sent += (await ask(idle[-1], type="publish", topic=f"t{n % 50}", text=LARGE))["type"] == "published"
    need(sent > SENDERS // 2, f"set-up: only {sent} were acknowledged")
    await asyncio.sleep(20)
    held = node.call("GET", "/v1/status")[1]["api"]["buffer_bytes"]

    links = [await Link.open(reader) for reader in readers]
    for link in links:
        need((await ask(link, type="subscribe", topic="news"))["type"] == "subscribed", "set-up: no subscription")
    need(net.stores[0].publish("news", "y" * 60_000)[0] == 201, "set-up: a publish was refused")
    errors = [it["message"] for it in await asyncio.gather(*map(answer, links)) if it["type"] == "error"]
    dropped = len(errors)

    published = await ask(await Link.open(bob), type="publish", topic="bob", text=LARGE)
    cursor, got = bob.page("backlog")[1]["newer"], 0
    fill(net.stores, ["backlog"], BACKLOG)
    link = await Link.open(bob)
    last = await ask(link, type="subscribe", topic="backlog", after=cursor)
    while got < BACKLOG and last["type"] != "error":
        last = await answer(link)
        got += last["type"] == "event"
    errors += [it["message"] for it in (published, last) if it["type"] == "error"]
    print(*sorted(set(errors)), sep="\n")
    print(
        f"{SENDERS - sent} of {SENDERS} senders were refused; 20 s later the idle node counts {held >> 20} MiB of buffers; {dropped} of {READERS} prompt readers were dropped, Bob's publish got `{published['type']}`, and his resume brought {got} of {BACKLOG} messages"
    )
    return bool(errors) or sent < SENDERS


allow_many_files()
with cluster("--nodes 6 --stores 5") as net:
    node = net.relays[0]
    users = each(lambda n: User(node, f"user{n}"), range(SENDERS + READERS + 1), 4)
    sys.exit(asyncio.run(main(net, node, users[:SENDERS], users[SENDERS:-1], users[-1])))
