"""A mention that comes during a removal never notifies, though the removal is undone and the mention is unread.

--control: the moderator removes nobody.
"""

import json
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from clients_net import background
from harness import cluster, need, within
from leads_net import CONTROL, Person, finish

hooks = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        hooks.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"].get("text"))
        self.send_response_only(204)
        self.end_headers()


server = HTTPServer(("127.0.0.1", 0), Receiver)
background(server.serve_forever)

with cluster('--nodes 3 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    ada, bob, mal = map(Person, net.nodes, ("ada", "bob", "mal"))
    room = ada.room("Garden", bob, mal, kind="public")
    bob.do("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    ada.do("set_role", room=room, who=mal.id, role="moderator")
    if not CONTROL:
        mal.do("remove", room=room, who=bob.id)
    time.sleep(1)
    ada.do("send", room=room, text="@bob during")
    time.sleep(3)
    ada.do("remove", room=room, who=mal.id, undo=True)
    time.sleep(2)
    ada.do("send", room=room, text="@bob after")
    need(within(20, lambda: "@bob after" in hooks), "set-up: nothing notifies")
    finish(within(3, lambda: "@bob during" in hooks), f"the webhook got {hooks}")
