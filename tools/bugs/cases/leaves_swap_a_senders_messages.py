"""While people leave a private room, a far member's messages change places for every reader (P157, P191).

Three stores and two relays. Ada's and Al's round trips take 300 ms. They and two near members each send every 0.4 s on
one WebSocket, without waiting, while 8 members a second go. --control: those go from another room.
"""

import asyncio
import itertools
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import UNLIMITED, Person, shared_room
from ..drivers.steps import CONTROL, assume, background, each, finish, say, within
from ..drivers.websocket import Link

MEMBERS, PAUSE, SENDS = 120, 0.12, 42


def go(number: int) -> None:
    time.sleep(number * PAUSE)
    if number % 6:
        members[number].do("leave", room=left)
    else:
        owner.do("remove", room=left, who=members[number].id)


async def write(user: Person) -> list[str]:
    """Returns the texts that were acknowledged."""
    link, stored = await Link.open(user, "/v1/chat"), []
    for tag in range(1, SENDS + 1):
        link.send(type="send", tag=tag, room=room, text=f"{user.name} {tag}")
        await asyncio.sleep(0.4)
    for _ in range(SENDS):
        while (answer := await link.receive())["type"] == "hello":
            pass
        if answer["type"] == "answer":
            stored.append(f"{user.name} {answer['tag']}")
    link.close()
    return stored


async def write_all() -> list[str]:
    return list(itertools.chain.from_iterable(await asyncio.gather(*map(write, senders))))


with Network() as net:
    first, second, third = net.start(3, size="20GB")
    far, near = net.launch("far", rtt="600ms"), net.launch("near", rtt="200ms")
    ready(far, near)
    owner = Person(first, "owner", rate=UNLIMITED)
    homes = {"ada": far, "al": far, "bea": near, "cy": third}
    senders = each(lambda name: Person(homes[name], name, rate=UNLIMITED), homes)
    members = each(lambda n: Person(second, f"member{n}"), range(MEMBERS), threads=16)
    room = shared_room(owner, *senders, kind="private")
    left = shared_room(owner, *senders, kind="private") if CONTROL else room
    door = owner.do("link", room=left)["link"]
    each(lambda it: it.do("join", link=door), members)
    each(lambda it: it.do("send", room=room, text="welcome"), senders)
    going = background(lambda: each(go, range(MEMBERS), threads=MEMBERS))
    sent = set(asyncio.run(write_all()))
    going.join()
    assume(within(20, lambda: sent <= set(owner.all_texts(room))), "the messages did not come")
    history = sorted(owner.messages(room), key=lambda it: (it["sent_at"], it["id"]))
    swaps = []
    for order in (history, owner.messages(room)):
        texts = [it["text"].split() for it in order if it["text"] in sent]
        tags = {name: [int(tag) for by, tag in texts if by == name] for name in homes}
        swaps.append([(name, a, b) for name in homes for a, b in itertools.pairwise(tags[name]) if b < a])
    say(f"{len(sent)} of {len(homes) * SENDS} were acknowledged. By date: {swaps[0]}. By position: {swaps[1]}")
    finish(not any(swaps), f"{max(map(len, swaps))} messages passed their senders' earlier ones")
