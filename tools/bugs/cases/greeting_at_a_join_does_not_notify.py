"""A message that answers a join is unread for the one who has joined, and notifies him.

Cy is in the room, so her node knows it. Bob joins through that node, and Ada's bot greets him as soon as he is among the members.
The greeting does not notify.

--slow: Ada's clock is 3 s behind, and the greeting also counts as read.
--control: the bot waits until Bob's join has been answered.
"""

import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from founded import network, ready
from harness import need, within
from leads_net import CONTROL, Person, add, finish, start
from suspects_drivers import Clock

hooks = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        hooks.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"].get("text"))
        self.send_response_only(204)
        self.end_headers()


server = HTTPServer(("127.0.0.1", 0), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()

with network() as net:
    clock = Clock(net.folder)
    clock.set(-3 if "--slow" in sys.argv else 0)
    start(net, 3)
    allow = lambda text: text + '\n[api.notifications]\nallowed_networks = ["127.0.0.1/32"]\n'
    slow, far = add(net, "slow", env=clock.env), add(net, "far", rtt="600ms", edit=allow)
    ready(slow, far)
    ada, bob, cy = Person(slow, "ada", rate=10_000), Person(far, "bob"), Person(far, "cy")
    bob.do("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    room = ada.room("Garden", cy, kind="public")
    cy.messages(room)
    link = ada.do("link", room=room)["link"]
    time.sleep(5)
    joining = threading.Thread(target=lambda: bob.do("join", link=link))
    joining.start()
    need(within(20, lambda: bob.id in ada.roles(room)), "set-up: Bob has not joined")
    if CONTROL:
        joining.join()
    ada.do("send", room=room, text="@bob welcome")
    joining.join()
    need(within(20, lambda: bob.messages(room)), "set-up: the message did not come")
    within(30, lambda: hooks)
    unread = bob.do("me")["rooms"][0]["unread"]
    finish(unread == len(hooks) == 1, f"of 1 greeting, {unread} is unread and {len(hooks)} has notified")
