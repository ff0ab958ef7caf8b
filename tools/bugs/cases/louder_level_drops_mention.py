"""A notification that failed must be retried (notifications.md, Retries and limits), also if its user then asks for more of them.

Bob's webhook answers 503 to a mention. He raises the room's level from `mentions` to `all`, and the webhook recovers.
With `--control` he leaves the level alone.
"""

import json
import sys
import threading
import time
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
    status = 503
    url, tries = receiver(lambda: (status, {}))
    do(bob, "add_webhook", url=url)
    do(ada, "send", room=room, text="@bob first")
    need(within(10, lambda: len(tries) == 2), "set-up: the mention was not tried twice")
    if not control:
        do(bob, "notify", room=room, level="all")
    status = 200
    do(ada, "send", room=room, text="@bob second")
    need(within(30, lambda: tries[-1][1:] == (200, "@bob second")), "set-up: the webhook is not served again")
    time.sleep(2)
    unread = do(bob, "me")["rooms"][0]["mentions"]
delivered = [text for _, status, text in tries if status == 200]
print(f"{len(delivered)} of {unread} unread mentions were delivered: {delivered}")
sys.exit(len(delivered) != 2)
