"""Of two settings on one WebSocket the later holds, as it did in 0.5.0.

In a quiet community Bob sets a channel's level to `all` by its name, and without waiting to `none` by its id. Both are
acknowledged, and the level is `all`. Cause: the first waits for a read of the log (`Failure::Behind`), and `attempt` in
crates/chat/src/engine/dispatch.rs keeps behind it only the calls that publish in the room.
With --control he names the channel in both.
"""

import asyncio
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, finish
from ..drivers.websocket import Link

ROOMS = 6


async def set_levels(user: Person, room: str, channel: str) -> None:
    link = await Link.open(user, "/v1/chat")
    link.send(type="notify", tag=1, room=room, channel="news", level="all")
    link.send(type="notify", tag=2, room=room, channel=channel, level="none")
    for _ in range(2):
        while (answer := await link.receive())["type"] == "hello":
            pass
        assume(answer["type"] == "answer", f"a call got {answer}")
    link.close()


with cluster("--nodes 4 --stores 3 --rtt-ms 40") as net:
    bob = Person(net.relays[0], "bob", rate=UNLIMITED)
    rooms = [bob.do("create_community", name="garden", channels=["news"])["room"] for _ in range(ROOMS)]
    time.sleep(7)
    wrong = 0
    for room in rooms:
        news = bob.counts(room)["community"]["channels"][1]["id"]
        asyncio.run(set_levels(bob, room, "news" if CONTROL else news))
        wrong += bob.counts(room)["community"]["channels"][1]["notify"] != "none"
finish(not wrong, f"the earlier level holds in {wrong} of {ROOMS} rooms")
