"""`updates` misses nothing, and a direct room is whole.

Bob leaves his direct room with Ada, who is on his node. She writes again, which sends a new request, and he accepts.
His pages have that message, and it is unread. `updates` never gives it, and never says `rebuilt`. Nor does it tell that
she has meanwhile deleted one that it gave him.

With --control Ada is on another node.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, bob = Person(there if CONTROL else here, "ada", rate=UNLIMITED), Person(here, "bob", rate=UNLIMITED)
    cursor, rebuilt = bob.do("me")["cursor"], False
    deleted: list[str] = []
    texts: list[str] = []

    def follow() -> list[str]:
        global cursor, rebuilt
        news = bob.do("updates", after=cursor)
        cursor, rebuilt = news["cursor"], rebuilt or news["rebuilt"]
        texts.extend(it["text"] for it in news["messages"])
        deleted.extend(it["id"] for it in news["deleted"])
        return texts

    room = ada.do("direct", who=bob.id)["room"]
    first = ada.do("send", room=room, text="first")["id"]
    bob.accept(room)
    need(within(20, lambda: "first" in follow()), "set-up: the talk is not followed")
    bob.do("leave", room=room)
    time.sleep(3)
    ada.do("delete", room=room, message=first)
    ada.do("send", room=room, text="come back")
    follow()
    bob.accept(room)
    ada.do("send", room=room, text="last")
    need(within(20, lambda: "last" in follow()), "set-up: the talk is not followed again")
    time.sleep(6)
    print(
        f"pages have {bob.all_texts(room)}; updates gave {follow()}; deletion told: {first in deleted}; rebuilt: {rebuilt}"
    )
sys.exit("come back" not in texts or not (rebuilt or first in deleted))
