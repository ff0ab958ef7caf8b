"""`updates` never gives the messages that came with a request for direct messages, if the node lost rooms.db while it waited.

Bob asks Ada for direct messages, and writes one. Over a minute later her node loses rooms.db. Her client follows `updates` through
the rebuild, and she then accepts. The message is older than the new file, so it is numbered below every cursor that the file has
given. Her count says that one is unread, and no answer of `updates` has it.

With --control the node restarts with its file.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.damaged_rooms import remove_rooms_db
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, bob = Person(here, "ada", rate=UNLIMITED), Person(there, "bob", rate=UNLIMITED)
    cursor = ada.do("me")["cursor"]
    heard: list[str] = []

    def follow(seconds: float) -> None:
        global cursor
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            answer = ada.do("updates", after=cursor)
            heard.extend(message["text"] for message in answer["messages"])
            cursor = answer["cursor"]
            time.sleep(0.2)

    room = bob.do("direct", who=ada.id)["room"]
    bob.do("send", room=room, text="with the request")
    follow(65)
    here.restart(between=lambda: None if CONTROL else remove_rooms_db(here))
    follow(5)
    ada.accept(room)
    follow(3)
    bob.do("send", room=room, text="later")
    follow(8)
    shown = ada.all_texts(room)
    need(len(shown) == 2, f"set-up: the page has {shown}")
    print(f"the page has {shown}, and updates gave {heard}")
print(f"missed_by_updates={len(set(shown) - set(heard))}")
sys.exit(heard != shown)
