"""A user who does not read the answers to calls of rooms holds far more of the node's memory than the 64 MiB that api.md allows.

A call's memory is counted by the size of its request, and only until it is answered (`Caller::call` in
chat/src/front). The answer waits uncounted, where a topic's page keeps its lease until it is written.
Eve opens 480 connections at the default rate, asks on each for a page of a room that has two long messages, and reads nothing.

With --control she asks for a page of a topic that has the same two.
"""

import json
import sys
import time
from urllib.parse import urlsplit

from ..drivers.api import dial
from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need

with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    eve, text = Bot(node, "eve"), "\1" * 60_000
    room = eve.do("create", name="Garden", kind="public")["room"]
    for _ in range(2):
        eve.do("send", room=room, text=text)
        need(eve.publish("large", text)[0] == 201, "set-up: no publish")
    body = "" if CONTROL else json.dumps({"room": room, "partial": True})
    request = (
        f"{'GET /v1/topics/large/messages' if CONTROL else 'POST /v1/chat/messages'} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {eve.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()
    before, links = node.resident_mib(), []
    for _ in range(480):
        links.append(dial(urlsplit(node.api).netloc, window=2048))
        links[-1].sendall(request)
        time.sleep(0.015)
    time.sleep(2)
    growth, api = node.resident_mib() - before, node.call("GET", "/v1/status")[1]["api"]
    print(
        f"the node counts {api['in_flight_bytes'] + api['buffer_bytes'] >> 20} MiB on {api['connections']} connections"
    )
print(f"memory=+{growth}MiB")
sys.exit(growth > 160)
