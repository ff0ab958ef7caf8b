"""A stream that is resumed amid over 16 MiB of late messages gives nothing more, through any node, in an idle and healthy network.

1. Five stores and four relays. A reader follows a topic, gets one message, and hangs up.
2. Two senders' 600 messages of 50 kB sort before that one, since their nodes were cut off for two seconds while they had them.
   With --clock there is no cut, and one of them sends all 600 through a node whose clock is 20 s slow.
3. The reader resumes, takes 20 of them and hangs up. Its cursor now lies within a lap.
4. It resumes again. The stream says that too few keepers can be reached, and stays silent. Another node does the same, though
   pages from that cursor have all the messages.

Promises: a stream resumes from any cursor through any node, with no gap (P28), and a notice has a true cause (P45).
Cause: the first message names a predecessor that the earlier stream gave, so it is held, with all that follow, until a probe
proves it. A probe drops the lap (`afresh` in `Reading::begin`, mesh/src/order/proof.rs), and so lists the given messages as
unread, until the backlog has left that lap. But the backlog stops once 16 MiB are held (`is_heavy` in `Stream::on_command`,
mesh/src/order/stream.rs). Each waits for the other.

--control: the messages are not late.
"""

import asyncio
import sys
import time

from ..drivers.clocks import own_clocks, shift
from ..drivers.network import CUTS
from ..drivers.node import Node
from ..drivers.sessions import session, together
from ..drivers.steps import CONTROL, assume, finish, say
from ..drivers.timed import Reader, ask
from ..drivers.websocket import Link

COUNT, BURST, TAKEN, PATIENCE = 300, 50, 20, 30
REQUEST = {"type": "publish", "topic": "t", "text": "x" * 50_000}
BY_CLOCK = "--clock" in sys.argv


async def publish(nodes: list[Node], bursts: list[int]) -> set[str]:
    links, ids = [await Link.open(it) for it in nodes], set()
    for count in bursts:
        for answers in await together(ask(link, *[REQUEST] * count) for link in links):
            ids |= {it["id"] for _, it in answers if it["type"] == "published"}
    return ids


async def take_some(reader: Reader, node: Node) -> None:
    link = await Link.open(node)
    link.send(type="subscribe", tag=1, topic="t", after=reader.cursors["t"])
    while len(reader.came) <= TAKEN:
        if (item := await link.receive())["type"] == "event":
            reader.came[item["message"]["id"]], reader.cursors["t"] = time.monotonic(), item["cursor"]
    link.close()


async def run() -> tuple[int, int]:
    async with session(5, 4, CUTS, prepare=own_clocks) as (net, calls):
        *senders, other, home = net.nodes[5:]
        for node in senders:
            shift(node.env, -20 if BY_CLOCK and not CONTROL else 0)
        await asyncio.sleep(6)
        assume(await publish(senders, [BURST] * 4), "the senders' nodes do not publish")
        await asyncio.sleep(2)
        reader = Reader(["t"])
        await reader.follow(home)

        async def greet() -> None:
            assume((await calls.publish(other, "t", "hello"))[0] == 201, "a publish was refused")
            await asyncio.sleep(0.5)
            assume(len(reader.came) == 1, f"the stream gave {len(reader.came)} messages")
            reader.leave()

        if BY_CLOCK or CONTROL:
            await greet()
            ids = await publish(senders[:1], [BURST] * (2 * COUNT // BURST))
        else:
            net.cut(senders)
            await asyncio.sleep(0.5)
            sending = asyncio.create_task(publish(senders, [COUNT]))
            await asyncio.sleep(1)
            await greet()
            net.heal()
            ids = await sending
        assume(len(ids) > 450, f"only {len(ids)} publishes were acknowledged")

        await take_some(reader, home)
        await asyncio.sleep(2)
        for node in (home, other):
            await reader.follow(node)
            until = time.monotonic() + PATIENCE
            while ids - reader.came.keys() and time.monotonic() < until:
                await asyncio.sleep(0.1)
            reader.leave()
            say(
                f"through {node.name} it lacks {len(ids - reader.came.keys())}:",
                [it["message"] for it in reader.interruptions()],
            )

        paged, page = set(reader.came), {"newer": reader.cursors["t"], "more": True}
        while page["more"]:
            status, answer = await calls.page(home, "t", after=page["newer"], limit=500)
            assume(status == 200, f"a page got {status}")
            paged, page = paged | {it["id"] for it in answer["messages"]}, answer
        assume(ids <= paged, "pages lack them too")
        return len(ids - reader.came.keys()), len(ids)


lacking, owed = asyncio.run(run())
finish(
    not lacking,
    f"after two resumes of {PATIENCE} s in calm, the stream lacks {lacking} of {owed} acknowledged messages",
)
