"""As `entry: approval` begins, those who are there already are approved (communities.md, Stopping spam).

Bob has joined a community and written there. His node is off for two retentions, here of 20 s, and the owner then asks for
approval. When his node is back, and its users confirmed, he is a member again but gets 403.
Cause: `approve_residents` in
crates/rooms/src/driver/plan/community.rs goes by presences, and only his own node renews his.
With --control his node is off only for the change.
"""

import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, finish

with cluster("--nodes 5 --stores 3 --set store.retention=20s") as net:
    ada, bob = Person(net.relays[0], "ada", rate=UNLIMITED), Person(net.relays[1], "bob", rate=UNLIMITED)
    room = ada.do("create_community", name="garden")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.do("send", room=room, text="hello")
    bob.node.kill()
    time.sleep(0 if CONTROL else 50)
    ada.do("set_rules", room=room, entry="approval")
    bob.node.start()
    time.sleep(5)
    if not CONTROL:
        bob.node.cli("user", "confirm")
    status, answer = bob.insist("send", room=room, text="I am back")
finish(status == 200, f"the old member's send gets {status} {answer.get('message', '')}")
