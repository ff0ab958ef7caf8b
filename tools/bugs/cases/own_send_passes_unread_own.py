"""After `rooms.db` has lost its last writes, a user's new message stands before an earlier one that the node has yet to read again.

Ada sends 3,000 messages, and then Bob sends 0. His node is killed, and comes back with a `rooms.db` from before those.
Bob at once sends 1. His own page must have the two in order. With --control the node keeps its file.

With --retry he repeats 0 instead, which must get the time of its first try.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.damaged_rooms import remove_rooms_db
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, each, finish, need

with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    here, there = net.relays
    ada, bob = Person(here, "ada", rate=UNLIMITED), Person(there, "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden", kind="private")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.all_texts(room)
    there.kill()
    old = {path: path.read_bytes() for path in there.data.glob("rooms.db*")}
    there.start()
    each(lambda _: ada.do("send", room=room, text="x" * 200), range(3000))
    first = bob.do("send", room=room, text="0", key="0")["sent_at"]
    there.kill()
    if not CONTROL:
        remove_rooms_db(there)
        for path, content in old.items():
            path.write_bytes(content)
    there.start()
    if "--retry" in sys.argv:
        second = bob.do("send", room=room, text="0", key="0")["sent_at"]
        finish(first == second, f"the first try is dated {first}, and the retry {second}")
    bob.do("send", room=room, text="1", key="1")
    seen = [it for it in bob.all_texts(room) if it.isdigit()]
    need(len(seen) == 2, f"set-up: the pages have {len(seen)} of 2")
    finish(seen == ["0", "1"], f"Bob's messages stand as {seen}")
