"""The clock of Bob's node is 2 minutes slow. He joins a room that has 10 messages with his name, all acknowledged before.
His mark must start at the join, and history must not notify.

--sender has his clock right, and that of the senders' node 2 minutes fast.
--second has another user of his node in the room already.
--control leaves both right."""

import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from harness import cluster
from suspects_drivers import CONTROL, Clock, Person, restart

SENDER, hooks = "--sender" in sys.argv, []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        hooks.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]["text"])
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_):
        pass


server = HTTPServer(("127.0.0.1", 0), Receiver)
threading.Thread(target=server.serve_forever, daemon=True).start()

with cluster('--nodes 5 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    first, second = net.relays
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else 120 if SENDER else -120)
    restart(first if SENDER else second, clock.env)
    ada, bob = Person(first, "ada"), Person(second, "bob")
    bob.do("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    room = ada.do("create", name="garden", kind="public")["room"]
    if "--second" in sys.argv:
        Person(second, "cy").do("join", link=ada.do("link", room=room)["link"])
    for number in range(10):
        ada.do("send", room=room, text=f"@bob old {number}")
    time.sleep(10)
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.texts(room)
    time.sleep(5)
    unread = bob.do("me")["rooms"][0]["unread"]
    print(f"of 10 messages from before the join, {unread} are unread and {len(hooks)} have notified")
    sys.exit(unread + len(hooks) > 0)
