"""A moderator's calls on one WebSocket should hold in the order sent. An invitation overrules every earlier removal
(rooms.md, Promises), though no page says that calls which are sent together keep their order.

Ada sends a ban of Bob and then its `unban`, or a removal and then an invitation, without waiting in between. The
links lose packets, which makes it likelier. Both are acknowledged, and in some rooms Bob stays banned or out.
Cause: a removal also waits for a read of the messages, and a later job that needs only the log passes it
(`advance` and `is_read_for` in crates/rooms/src/driver/jobs.rs).
With --control she waits for the first answer.
"""

import asyncio

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person, shared_room
from ..drivers.steps import CONTROL, assume, each, finish
from ..drivers.websocket import Link

ROOMS = 48


async def call(user: Person, *calls: Json) -> None:
    link = await Link.open(user, "/v1/chat")
    for tag, fields in enumerate(calls, 1):
        link.send(tag=tag, **fields)
    for _ in calls:
        while (answer := await link.receive())["type"] == "hello":
            pass
        assume(answer["type"] == "answer", f"a call got {answer}")
    link.close()


with cluster("--nodes 5 --stores 3 --rtt-ms 40 --loss-percent 10") as net:
    ada, bob = Person(net.relays[0], "ada", rate=UNLIMITED), Person(net.relays[1], "bob", rate=UNLIMITED)

    def keeps_order(ban: bool) -> bool:
        room = shared_room(ada, bob, kind="private")
        first = {"type": "remove", "room": room, "who": bob.id, "ban": ban}
        second = {"type": "unban" if ban else "invite", "room": room, "who": bob.id}
        tries: list[list[Json]] = [[first], [second]] if CONTROL else [[first, second]]
        for calls in tries:
            asyncio.run(call(ada, *calls))
        roles = ada.roles(room)
        return bob.id not in roles if ban else roles.get(bob.id) == "member"

    banned, out = (each(keeps_order, [ban] * ROOMS, 8).count(False) for ban in (True, False))
finish(not banned + out, f"of {ROOMS} rooms each, Bob stays banned in {banned} and out in {out}")
