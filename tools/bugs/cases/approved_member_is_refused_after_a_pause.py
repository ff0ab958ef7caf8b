"""A refusal has a true cause (api.md, Errors), and one who is approved can write (communities.md).

While Bob's node is paused, the owner approves him. Ten seconds later his node wakes, and he writes. He gets a final 403,
"a moderator must approve you", which no client retries. Cause: a public send waits for no read of the log
(`is_read_for` in crates/rooms/src/driver/jobs.rs), though `check_rules` in plan/community.rs refuses by it.
With --control his node is not paused.
"""

import os
import signal
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, each, finish

ROOMS = 6

with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    ada, bob = Person(net.relays[0], "ada", rate=UNLIMITED), Person(net.relays[1], "bob", rate=UNLIMITED)

    def found(_: int) -> str:
        room: str = ada.do("create_community", name="garden")["room"]
        ada.do("set_rules", room=room, entry="approval")
        bob.do("join", link=ada.do("link", room=room)["link"])
        return room

    rooms = each(found, range(ROOMS))
    if not CONTROL:
        os.kill(bob.node.pid, signal.SIGSTOP)
    each(lambda room: ada.do("approve", room=room, who=[bob.id]), rooms)
    time.sleep(10)
    os.kill(bob.node.pid, signal.SIGCONT)
    refused = each(lambda room: bob.insist("send", room=room, text="hello")[0], rooms).count(403)
finish(not refused, f"{refused} of {ROOMS} sends get 403, ten seconds after the approval")
