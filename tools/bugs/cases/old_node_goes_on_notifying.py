"""After a move, the old node notifies of people whom the account has since ignored, and of rooms that it has left.

Ada has a webhook, and moves to another node. There she ignores Bob, and leaves a public room and a direct one. Her old node reads her
account's backup only at a start, so it learns of none of that.

--control: she does the same without having moved.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

heard: list[str] = []


class Hook(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        hook = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        heard.append(hook["data"]["text"] or f"{hook['type']} to {hook['data']['room']}")
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


server = ThreadingHTTPServer(("127.0.0.1", 0), Hook)
threading.Thread(target=server.serve_forever, daemon=True).start()
with Network() as net:
    old, new, other = net.start(
        3, edit=lambda text: text + '\n[api.notifications]\nallowed_networks = ["127.0.0.1/32"]\n'
    )
    ada, bob, cy = Person(old, "ada"), Person(other, "bob"), Person(other, "cy")
    garden, public, private = cy.room("Garden", ada, bob), cy.room("Square", ada, kind="public"), cy.room("Den", ada)
    direct = cy.do("direct", who=ada.id)["room"]
    ada.do("accept", invitation=ada.invitation(direct))
    ada.do("add_webhook", url=f"http://127.0.0.1:{server.server_port}/")
    if not CONTROL:
        export, ada = ada.do("export")["account"], Person(new, "ada")
        ada.do("import", account=export, keep=True)
        need(within(20, lambda: not ada.do("me")["catching_up"]), "set-up: the import did not catch up")
    ada.do("ignore", who=bob.id)
    for room in (public, private, direct):
        ada.do("leave", room=room)
    time.sleep(30)

    bob.do("send", room=garden, text="@ada from one whom she ignores")
    for room, kind in ((public, "public"), (private, "private"), (direct, "direct")):
        cy.do("send", room=room, text=f"@ada in a {kind} room that she has left")
    cy.do("send", room=garden, text="@ada rightly")
    time.sleep(8)
    need("@ada rightly" in heard, "set-up: the webhook does not work")
    # A message to one who has left a direct room sends them a new request.
    request = f"invitation to {direct}"
    wrong = [it for it in heard if it not in ("@ada rightly", request)]
    if heard.count(request) != 1:
        wrong.append(f"{heard.count(request)} requests")
    finish(not wrong, f"{len(wrong)} wrong notifications, 30 s after the changes: {wrong}")
