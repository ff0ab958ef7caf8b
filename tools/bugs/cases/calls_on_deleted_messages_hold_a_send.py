"""With no fault, a moderator's send waits over 10 s behind calls on messages that a ban has deleted.

1. Round trips take 100 ms. A spammer sends 150 messages, and is banned.
2. A moderator's bot reacts to each of them on one WebSocket, and then sends. Each reaction rightly gets `not_found`.

api.md: "Every request is answered within 10 s."
Cause: crates/chat/src/engine/queues.rs. Each queued call makes a read of its own once the one before has ended, since only
a `Read::Denial` covers those that had come by then. Before, they shared one.

--control: the spammer is not banned.
"""

import asyncio
import time

from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, each, finish, within
from ..drivers.websocket import Link

SPAM = 150


async def react_and_send(ids: list[str]) -> tuple[str, float]:
    link, began = await Link.open(owner, "/v1/chat"), time.monotonic()
    for tag, message in enumerate(ids, 2):
        link.send(type="react", tag=tag, room=room, message=message, emoji="eyes")
    link.send(type="send", tag=1, room=room, text="all clear")
    while (answer := await link.receive()).get("tag") != 1:
        pass
    link.close()
    return answer.get("error", "ok"), time.monotonic() - began


with Network() as net:
    *_, relay = net.start(3, 1, irc=False, rtt="100ms")
    owner, spammer = Person(relay, "owner", rate=UNLIMITED), Person(relay, "spammer", rate=UNLIMITED)
    room = owner.do("create_community", name="club")["room"]
    spammer.do("join", link=owner.do("link", room=room)["link"])
    spam = each(lambda number: spammer.do("send", room=room, text=f"pills {number}")["id"], range(SPAM))
    if not CONTROL:
        owner.do("ban", room=room, who=[spammer.id])
    assume(within(15, lambda: len(owner.messages(room)) == SPAM * CONTROL), "the room has not settled")
    outcome, seconds = asyncio.run(react_and_send(spam))
    finish(outcome == "ok" and seconds < 10, f"the send got {outcome} after {seconds:.1f} s")
