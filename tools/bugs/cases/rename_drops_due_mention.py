"""A mention notifies, and a failed try is repeated, unless the message is read, deleted or blocked (notifications.md).

Ada mentions Bob while his webhook answers 503. He changes his name before the retry. The notification never comes, and `me`
no longer counts the unread mention. With --control he keeps his name.
"""

import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, background, need, within

status = 503
answers: list[int] = []


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        answers.append(answer := status)
        self.send_response(answer)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


server = ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
background(server.serve_forever)
flags = '--set ledger.allowances=false --set api.notifications.allowed_networks=["127.0.0.1/32"]'
with cluster(f"--nodes 3 --stores 3 {flags}") as net:
    ada, bob = Person(net.nodes[0], "ada", rate=UNLIMITED), Person(net.nodes[1], "bob", rate=UNLIMITED)
    room = ada.do("create", name="Office")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    bob.do("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    ada.do("send", room=room, text="@bob are you there?")
    need(within(10, lambda: answers), "set-up: no first try")
    if not CONTROL:
        bob.do("rename", name="Robert")
    status = 200
    came = within(15, lambda: 200 in answers)
    mentions = bob.do("me")["rooms"][0]["mentions"]
print(f"{int(came)} of 1 due notifications came, and {mentions} of 1 unread mentions count")
sys.exit(not (came and mentions))
