"""A read mark starts at the join, and only moves forwards.

Bob reads a room, and leaves it. Ada sends 20 messages. He joins again, and has none unread. His node is killed and started, and
all 20 are unread: the mark is back where it was before he left.

With --removed Ada removes him. With --control he had marked nothing before he went.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL

with cluster("--nodes 5 --stores 3") as net:
    node = net.relays[0]
    ada, bob = Person(node, "ada", rate=UNLIMITED), Person(node, "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    ada.do("send", room=room, text="first")
    if not CONTROL:
        bob.do("mark_read", room=room)
    ada.do("remove", room=room, who=bob.id) if "--removed" in sys.argv else bob.do("leave", room=room)
    for n in range(20):
        ada.do("send", room=room, text=str(n))
    bob.do("join", link=link)

    def counts() -> tuple[int, int]:
        bob.all_texts(room)
        return next((it["read"], it["unread"]) for it in bob.do("me")["rooms"])

    time.sleep(3)
    before = counts()
    node.restart()
    after = counts()
    print(f"(mark, unread) before the restart: {before}; after it: {after}")
sys.exit(after[1] != before[1])
