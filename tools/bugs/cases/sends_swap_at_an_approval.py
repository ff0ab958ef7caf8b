"""One connection's sends keep their order in a room, as they did in 0.5.0.

Bob, who awaits approval, sends a line every 15 ms on one WebSocket, as a bridge would. Ada approves him meanwhile. Those
that are acknowledged stand out of order, for every reader. Cause: a send that the node's records forbid waits for a
read and begins again (`Read::Denial` in crates/chat/src/engine/dispatch.rs), and later sends pass it once the approval
has come by the stream. With --control she approves him before he begins.
"""

import asyncio
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, background, finish, within
from ..drivers.websocket import Link

ROOMS, LINES = 8, 60


async def pour(user: Person, room: str) -> int:
    """How many lines were acknowledged."""
    link, taken = await Link.open(user, "/v1/chat"), 0
    for number in range(LINES):
        link.send(type="send", tag=number + 1, room=room, text=f"{number:02}")
        await asyncio.sleep(0.015)
    for _ in range(LINES):
        while (answer := await link.receive())["type"] == "hello":
            pass
        taken += answer["type"] == "answer"
    link.close()
    return taken


with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    ada, bob = Person(net.relays[0], "ada", rate=UNLIMITED), Person(net.relays[1], "bob", rate=UNLIMITED)

    def keeps_order() -> bool:
        room = ada.do("create_community", name="garden")["room"]
        ada.do("set_rules", room=room, entry="approval")
        bob.do("join", link=ada.do("link", room=room)["link"])

        def approve() -> None:
            time.sleep(0.2)
            ada.do("approve", room=room, who=[bob.id])

        approval = background(approve)
        if CONTROL:
            approval.join()
            time.sleep(1)
        taken = asyncio.run(pour(bob, room))
        approval.join()
        assume(within(10, lambda: len(ada.messages(room)) == taken), "the lines did not come")
        texts = ada.all_texts(room)
        print(*texts)
        return texts == sorted(texts)

    swapped = [keeps_order() for _ in range(ROOMS)].count(False)
finish(not swapped, f"acknowledged lines are out of order in {swapped} of {ROOMS} rooms")
