"""Other accounts' slow receivers must not hold a notification up. It waits about a second for every 96 that fall silent at once.

400 accounts' webhooks take a request and never answer. Bob is then mentioned. --control: they answer.
"""

import resource
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, background, each, finish, need

ACCOUNTS = 400
crowd_is_called, bob_is_called = threading.Event(), threading.Event()


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        (bob_is_called if self.path == "/bob" else crowd_is_called).set()
        time.sleep(0 if CONTROL or self.path == "/bob" else 60)
        self.send_response_only(204)
        self.end_headers()


class Server(ThreadingHTTPServer):
    request_queue_size = ACCOUNTS


resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
server = Server(("127.0.0.1", 0), Receiver)
background(server.serve_forever)
site = f"http://127.0.0.1:{server.server_port}"
loopback = 'api.notifications.allowed_networks=["127.0.0.1/32"]'
with cluster(f"--nodes 4 --stores 3 --set ledger.allowances=false --set {loopback}") as net:
    node = net.relays[0]
    ada = Person(node, "ada", rate=UNLIMITED)
    hall, garden = (ada.do("create", name=name, kind="public")["room"] for name in ("Hall", "Garden"))
    links = {room: ada.do("link", room=room)["link"] for room in (hall, garden)}

    def listen(name: str, room: str) -> None:
        person = Person(node, name, rate=UNLIMITED)
        person.do("join", link=links[room])
        person.do("notify", room=room, level="all")
        person.do("add_webhook", url=f"{site}/{name}")

    each(lambda number: listen(f"cy{number}", hall), range(ACCOUNTS), threads=8)
    listen("bob", garden)
    ada.do("send", room=hall, text="for the others")
    need(crowd_is_called.wait(15), "set-up: no webhook was called")
    time.sleep(0.5)
    ada.do("send", room=garden, text="@bob")
    began = time.monotonic()
    bob_is_called.wait(30)
    waited = time.monotonic() - began
    finish(waited < 2, f"Bob's notification waited {waited:.1f} s")
