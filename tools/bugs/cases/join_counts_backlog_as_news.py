"""Bob joins a room that his node knows, but whose last 10 messages it has not read. They have his name, and were acknowledged before.
His mark must start at the join, and they must not notify. All clocks are right.

He was removed from the private room, so his node could not read it, and he comes back by a new link.

--other: the one who was removed is Cy, of the same node. Bob is new to the room.
--restart: nobody is removed. Cy is in the room, and Bob joins as the node comes back and takes in a backlog.
--control: nobody is removed, and the node stays up.
"""

import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from guards_rooms import CONTROL, Person
from harness import cluster, each, need, within

RESTART, hooks = "--restart" in sys.argv, []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        hooks.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"].get("text"))
        self.send_response_only(204)
        self.end_headers()


server = HTTPServer(("127.0.0.1", 0), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()

with cluster('--nodes 5 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    here, there = net.relays
    ada, bob, cy = Person(here, "ada", rate=100_000), Person(there, "bob"), Person(there, "cy")
    bob.do("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    room = ada.do("create", name="Garden", kind="private")["room"]
    first = cy if CONTROL or RESTART or "--other" in sys.argv else bob
    first.do("join", link=ada.do("link", room=room)["link"])
    first.texts(room)
    if RESTART:
        if not CONTROL:
            there.kill()
        each(lambda _: ada.do("send", room=room, text="x" * 200), range(5000))
    elif not CONTROL:
        ada.do("remove", room=room, who=first.account)
    for _ in range(10):
        ada.do("send", room=room, text="@bob old")
    link = ada.do("link", room=room)["link"]
    time.sleep(10)
    if RESTART and not CONTROL:
        there.start()
    bob.do("join", link=link)
    ada.do("send", room=room, text="@bob new")
    need(within(30, lambda: "@bob new" in hooks), "set-up: nothing notifies")
    bob.texts(room)
    time.sleep(2)
    unread, notified = bob.do("me")["rooms"][0]["mentions"] - 1, hooks.count("@bob old")
print(f"of 10 mentions from before the join, {unread} are unread and {notified} have notified")
sys.exit(bool(unread or notified))
