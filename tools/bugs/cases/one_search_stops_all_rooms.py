"""One user's one search stops all rooms of the node, for everybody, for half a minute. The time grows with the messages.

Eve sends 600 messages of 60,000 bytes to a room of her own, 36 MB of her quota of 1 GiB. Each has runs of 127 "a". She searches
for a phrase of 128, which the limit of 32 words allows. An account's share of time is checked only before a search, and nothing
ends one, so the one thread of all rooms is held. Ada's sends to another room get 503, while the node says that it is ready.

With --control Eve searches for a short phrase that no message has.
"""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL

with cluster("--nodes 4 --stores 3") as net:
    [node] = net.relays
    ada, eve = Person(node, "ada", rate=UNLIMITED), Person(node, "eve", rate=UNLIMITED)
    adas, eves = (it.do("create", name="Room", kind="public")["room"] for it in (ada, eve))
    for _ in range(600):
        eve.do("send", room=eves, text=("a " * 127 + "x ") * 234)
    phrase = '"x x"' if CONTROL else '"' + "a " * 128 + '"'
    threading.Thread(target=lambda: eve.ask("search", text=phrase), daemon=True).start()
    time.sleep(0.3)
    start, statuses = time.monotonic(), []
    is_ready = None
    while 200 not in statuses and time.monotonic() < start + 150:
        statuses.append(ada.ask("send", room=adas, text="hello")[0])
        is_ready = node.ready() if len(statuses) == 1 else is_ready
    held = time.monotonic() - start
print(f"Ada's sends get {statuses}; the node says ready={is_ready}")
print(f"seconds_without_rooms={held:.1f}")
sys.exit(held > 5)
