"""A few users on slow lines must not get everybody else's publishes and pages refused.

The node has its default settings. 14 users come one after the other. Each makes one call, `POST /v1/updates`
for 64 topics that hold 600 KB each, and reads the answer steadily at 16 KB a second. Meanwhile Bob, who has nothing
under way, and the admin each publish a word and ask for a page twice a second.
With --control the 14 read as fast as they can.
"""

import json
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from urllib.parse import urlsplit

from ..drivers.api import dial
from ..drivers.cluster import cluster
from ..drivers.history import fill
from ..drivers.people import User
from ..drivers.steps import CONTROL, need

READERS, TOPICS, RATE, SECONDS = 14, [f"t{n}" for n in range(64)], 16_000, 45
done = threading.Event()
statuses: list[bytes] = []


def catch_up(user: User) -> None:
    body = json.dumps({"limit": 500, "topics": [{"topic": topic} for topic in TOPICS]})
    with dial(urlsplit(user.api).netloc, window=16_384) as link, suppress(OSError):
        link.sendall(
            f"POST /v1/updates HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {user.token}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        statuses.append(link.recv(12)[9:])
        while not done.is_set() and link.recv(1 << 20 if CONTROL else RATE // 4):
            time.sleep(0 if CONTROL else 0.25)


with cluster("--nodes 6 --stores 5") as net:
    node = net.relays[0]
    bob, readers = User(node, "bob"), [User(node, f"reader{n}") for n in range(READERS)]
    fill(net.stores, TOPICS, 20 * len(TOPICS), 30_000)
    for count, reader in enumerate(readers, 1):
        threading.Thread(target=catch_up, args=[reader], daemon=True).start()
        deadline = time.monotonic() + 12
        while len(statuses) < count and time.monotonic() < deadline:
            time.sleep(0.05)
    need(statuses[:3] == [b"200"] * 3, f"set-up: the readers got {statuses}")

    asked, ready, most, began, last = 0, set(), 0, time.monotonic(), 0.0
    refusals: Counter[str] = Counter()
    while time.monotonic() - began < SECONDS:
        for who in (bob, node):
            for status, reply in (who.publish("chat", "hello"), who.page("chat", limit=1)):
                asked += 1
                if status not in (200, 201):
                    refusals[f"{status} {reply.get('message')}"] += 1
                    last = time.monotonic() - began
        ready.add(node.ready())
        most = max(most, node.call("GET", "/v1/status")[1]["api"]["in_flight_bytes"])
        time.sleep(0.5)
    done.set()
    print(*(f"{count} x {text}" for text, count in refusals.items()), sep="\n")
    print(
        f"beside {READERS} readers, who held {most >> 20} MiB, {refusals.total()} of {asked} requests of Bob and the admin were refused, the last after {last:.0f} of {SECONDS} s; health said ready: {sorted(ready)}"
    )
    sys.exit(refusals.total() > 0)
