"""What is from before a subscription does not notify it.

Bob's node is cut off while 10 messages with his name come. 10 s later he adds his first webhook, and the node is then healed.
If that was refused, he repeats it at once. None of the 10 may notify, and the next message must. With --control the node is not cut off.

With --level he has the webhook from the start, and turns the room's notifications on instead.
"""

import json
import sys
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
    call, fields = "add_webhook", {"url": f"http://127.0.0.1:{server.server_port}/"}
    if "--level" in sys.argv:
        bob.do("notify", room=room, level="none")
        bob.do(call, **fields)
        call, fields = "notify", {"room": room, "level": "all"}
    if not CONTROL:
        cut(net, [there])
    time.sleep(0.5)
    for _ in range(10):
        ada.do("send", room=room, text="@bob old")
    time.sleep(10)
    status, answer = bob.ask(call, **fields)
    need(status == 200 or (status == 503 and not CONTROL), f"set-up: {call} got {status} {answer}")
    heal(net)
    if status != 200:
        bob.do(call, **fields)
    ada.do("send", room=room, text="@bob new")
    need(within(30, lambda: "@bob new" in hooks), "set-up: nothing notifies")
    time.sleep(2)
    count = hooks.count("@bob old")
    finish(not count, f"of 10 messages from before the subscription, {count} have notified")
