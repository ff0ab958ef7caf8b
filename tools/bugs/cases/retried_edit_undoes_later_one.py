"""An acknowledged change must not be undone by an earlier call that the Python client has retried and finished.

A proxy holds back one request for longer than the client's timeout, and then passes it on, with the client's close 40 ms behind.
`edit` to "5" times out, is retried on a new connection, and returns. `edit` to "7" returns too. Then the first try arrives, and the
room says "5" on every node. In the same way a member who was made a moderator, and then a member again, ends as a moderator.
python/src/ledgerpost/rooms.py retries these as idempotent, but unlike `send` they have no key, so the node takes each try
for a new call (`next_version` in chat/src/view). With --control the proxy loses the held request.
"""

import sys
import threading
import time
from collections.abc import Callable

from ..drivers.cluster import cluster
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import python_client
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, each

Rooms = python_client().Rooms

with cluster("--nodes 5 --stores 3") as net:
    near, far = net.relays
    ada, bob = User(near, "ada", pace=PATIENT), User(far, "bob", pace=PATIENT)
    room, who = shared_room(ada, bob), bob.do("me")["account"]
    message = ada.do("send", room=room, text="meet at 3")["id"]

    def in_turn(change: Callable[..., object], first: object, second: object) -> None:
        line = Proxy(near.api, linger=0.04)
        rooms = Rooms(line.url, ada.token)
        rooms.me()
        held, old_links, line.up = line.up, set(line.links), threading.Event()
        held.clear()
        line.up.set()
        change(rooms, first)
        change(rooms, second)
        time.sleep(1)
        if CONTROL:
            for link in old_links:
                line.end(link)
        held.set()

    each(
        lambda case: in_turn(*case),
        [
            (lambda rooms, text: rooms.edit(room, message, text), "meet at 5", "meet at 7"),
            (lambda rooms, role: rooms.set_role(room, who, role), "moderator", "member"),
        ],
    )
    time.sleep(6)
    text = bob.do("messages", room=room)["messages"][0]["text"]
    role = next(it["role"] for it in bob.do("members", room=room)["members"] if it["account"] == who)
    print(f"the last calls, both acknowledged, set 'meet at 7' and member; another node shows {text!r} and {role}")
    sys.exit((text, role) != ("meet at 7", "member"))
