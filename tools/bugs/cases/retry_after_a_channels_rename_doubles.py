"""A `send` with the same key and text is the same message (rooms.md, Messages and retries).

Bob sends to `news` with a key. Ada renames that to `archive`, and adds a new `news`. Bob repeats his call word for word,
and the message is in both. Between her two changes he gets a final 404, though all are shown his message.
Cause: each try looks the name up anew, and a send's hash covers the channel's id (crates/rooms/src/tries.rs).
With --control he gives the channel's id.
"""

import time

from ..drivers.cluster import cluster
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with cluster("--nodes 3 --stores 3") as net:
    ada, bob = Person(net.nodes[0], "ada"), Person(net.nodes[1], "bob")
    room = ada.do("create_community", name="garden", channels=["news"])["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    channel = bob.counts(room)["community"]["channels"][1]["id" if CONTROL else "name"]

    def send() -> int:
        status = bob.insist("send", room=room, channel=channel, text="hello", key="key")[0]
        time.sleep(1)
        return status

    statuses = [send()]
    ada.do("set_channel", room=room, channel="news", name="archive")
    time.sleep(1)
    statuses.append(send())
    ada.do("add_channel", room=room, name="news")
    time.sleep(1)
    statuses.append(send())
    count = len(ada.messages(room))
finish(statuses == [200] * 3 and count == 1, f"the tries get {statuses}, and make {count} messages")
