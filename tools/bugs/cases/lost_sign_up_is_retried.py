"""The retry of a sign-up whose answer is lost gets its token, if the tries are numbered. Nobody else gets one.

The node restarts between the two. --control: the request is lost, and not the answer.
"""

import json

from ..drivers.api import Answer, Api
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    *_, home = net.start(3, 1)
    admin, line = Person(home, "admin", home.token), Proxy(home.api)
    body = json.dumps({"code": admin.do("sign_up_link")["code"], "name": "Grace"})

    def attempt(url: str, header: str) -> Answer:
        guest = Api(url, "none")
        return guest.call("POST", "/v1/chat/sign_up", body, {"Ledgerpost-Try": header}, timeout=8)

    (line.up if CONTROL else line.down).clear()
    need(attempt(line.url, "5a17c0de9b3e4f60/1")[0] == 0, "set-up: the first try was answered")
    home.stop()
    home.start()
    ready(home)
    status, answer = attempt(home.api, "5a17c0de9b3e4f60/2")
    other = attempt(home.api, "77e1d2c3b4a59680/2")[0]
    name = status == 200 and Person(home, "grace", answer["token"]).do("me")["name"]
    finish(name == "Grace" and other == 403, f"the retry of an unanswered sign-up gets {status}, and another {other}")
