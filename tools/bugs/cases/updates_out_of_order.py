"""`updates` gives a room's messages out of their order, with no `rebuilt`, if one sends while the node first reads the room.

Bob joins a public room in which 1,500 messages were just sent, and says hello at once. The answer to his send numbers
what the node has so far, his own message last. The rest of the history then follows it in `updates`, at lower positions.
The same happens after a lost rooms.db, there also with messages of others that the client had never been given.

--control: Bob reads a page before he sends.
"""

import time

from ..drivers.network import Network
from ..drivers.people import LEISURELY, Person
from ..drivers.steps import CONTROL, each, need

with Network() as net:
    *stores, home = net.start(3, 1, rtt="40ms", irc=False)
    writers, bob = (
        [Person(stores[n % 3], f"writer{n}", pace=LEISURELY) for n in range(15)],
        Person(home, "bob", pace=LEISURELY),
    )
    room = writers[0].do("create", name="square", kind="public")["room"]
    link = writers[0].do("link", room=room)["link"]
    each(lambda it: it.do("join", link=link), writers[1:])
    each(lambda it: [it.do("send", room=room, text=f"news {n}") for n in range(100)], writers)
    time.sleep(3)

    cursor = bob.do("me")["cursor"]
    bob.do("join", link=link)
    if CONTROL:
        bob.do("messages", room=room, limit=1)
    bob.do("send", room=room, text="hello")
    time.sleep(6)

    positions, rebuilt, more = [], False, True
    while more:
        news = bob.do("updates", after=cursor)
        positions += [it["position"] for it in news["messages"]]
        cursor, more, rebuilt = news["cursor"], news["more"], rebuilt or news["rebuilt"]
    need(positions and not rebuilt, "set-up: no updates, or they said `rebuilt`")
    top = behind = 0
    for position in positions:
        top, behind = max(top, position), behind + (position < top)
    figure = f"{behind} of {len(positions)} messages came in `updates` after one that stands below them"
    need(behind == 0, figure)
    print(figure)
