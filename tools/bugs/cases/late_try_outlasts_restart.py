"""A node forgets retried calls when it restarts, so a first try that a proxy has held back undoes a later edit.

--control: the node is not restarted.
"""

import json

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    *_, home = net.start(3, 1)
    ada = Person(home, "ada")
    room = ada.room("Garden")
    message = ada.do("send", room=room, text="meet at 3")["id"]
    edit = json.dumps({"room": room, "message": message, "text": "meet at 5"})

    def attempt(number: int) -> int:
        return ada.call("POST", "/v1/chat/edit", edit, {"Ledgerpost-Try": f"{1:016x}/{number}"})[0]

    need(attempt(2) == 200, "set-up: the retry failed")
    ada.do("edit", room=room, message=message, text="meet at 7")
    if not CONTROL:
        home.stop()
        home.start()
        ready(home)
    ada.messages(room)
    status, text = attempt(1), ada.messages(room)[0]["text"]
    finish(text == "meet at 7", f"the first try gets {status}, and the room says {text!r}")
