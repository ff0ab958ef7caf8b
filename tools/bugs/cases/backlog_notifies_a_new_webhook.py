"""What is from before a subscription does not notify it.

Bob's node is cut off while 10 messages with his name come. 10 s later he adds his first webhook, and the node is then healed.
All 10 notify. With --control the node is not cut off.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from founded import network
from harness import need, within
from leads_net import CONTROL, Person, cut, finish, heal, start

hooks = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        hooks.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"].get("text"))
        self.send_response_only(204)
        self.end_headers()


server = HTTPServer(("127.0.0.1", 0), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()

with network() as net:
    allow = lambda text: text + '\n[api.notifications]\nallowed_networks = ["127.0.0.1/32"]\n'
    *_, here, there = start(net, 3, 2, edit=allow)
    ada, bob = Person(here, "ada"), Person(there, "bob")
    room = ada.room("Garden", bob)
    bob.messages(room)
    if not CONTROL:
        cut(net, [there])
    time.sleep(0.5)
    for _ in range(10):
        ada.do("send", room=room, text="@bob old")
    time.sleep(10)
    bob.do("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    heal(net)
    ada.do("send", room=room, text="@bob new")
    need(within(30, lambda: "@bob new" in hooks), "set-up: nothing notifies")
    time.sleep(2)
    count = hooks.count("@bob old")
    finish(not count, f"of 10 messages from before the subscription, {count} have notified")
