"""`Retry-After` must lengthen the pause before a notification's next try (notifications.md, Retries and limits).

The receiver answers 429, and names the time 60 s from now as a date, which HTTP allows. With `--control` it names the seconds.
"""

import json
import sys
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, HTTPServer

from harness import cluster, need, within
from talk import add_user


def receiver(answer):
    """A webhook on loopback: its URL, and a list that fills with (time, status, text)."""
    tries = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            text = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]["text"]
            status, headers = answer()
            tries.append((time.monotonic(), status, text))
            self.send_response(status)
            for header in {"Content-Length": "0", **headers}.items():
                self.send_header(*header)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}/", tries


def chat(user, call, **fields):
    return user.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def do(user, call, **fields):
    status, answer = chat(user, call, **fields)
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


control = "--control" in sys.argv
with cluster(
    '--nodes 3 --stores 3 --set ledger.allowances=false --set api.notifications.allowed_networks=["127.0.0.1/32"]'
) as net:
    ada, bob = add_user(net.nodes[0], "ada"), add_user(net.nodes[1], "bob")
    room = do(ada, "create", name="Garden")["room"]
    do(bob, "join", link=do(ada, "link", room=room)["link"])
    url, tries = receiver(
        lambda: (429, {"Retry-After": "60" if control else formatdate(time.time() + 60, usegmt=True)})
    )
    do(bob, "add_webhook", url=url)
    do(ada, "send", room=room, text="@bob hello")
    need(within(10, lambda: tries), "set-up: no notification came")
    time.sleep(25)
early = [round(it[0] - tries[0][0]) for it in tries[1:]]
print(f"{len(early)} tries came within the 60 s that were asked for, at {early} s")
sys.exit(len(early) > 0)
