"""After `rooms.db` has lost its last writes, a user's new messages stand before their own earlier ones, for good.

Bob sends 0 to 4, and Ada 3,000 messages. His node is killed, and comes back with a `rooms.db` from before those.
Bob at once sends 5 to 9, each after the last was acknowledged. His own page must have the numbers in order.

With --control the node keeps its file.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.damaged_rooms import remove_rooms_db
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    here, there = net.relays
    ada, bob = Person(here, "ada", rate=UNLIMITED), Person(there, "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden", kind="private")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.all_texts(room)
    there.kill()
    old = {path: path.read_bytes() for path in there.data.glob("rooms.db*")}
    there.start()
    for number in range(5):
        bob.do("send", room=room, text=str(number), key=str(number))
    each(lambda _: ada.do("send", room=room, text="x" * 200), range(3000))
    there.kill()
    if not CONTROL:
        remove_rooms_db(there)
        for path, content in old.items():
            path.write_bytes(content)
    there.start()
    for number in range(5, 10):
        bob.do("send", room=room, text=str(number), key=str(number))
    seen = [int(it) for it in bob.all_texts(room) if it.isdigit()]
    need(len(seen) == 10, f"the pages have {len(seen)} of 10")
print(*seen)
swapped = sum(it < max(seen[: at + 1]) for at, it in enumerate(seen))
print(f"{swapped} of Bob's messages stand below his later ones")
sys.exit(swapped > 0)
