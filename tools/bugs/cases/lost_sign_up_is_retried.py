"""The retry of a sign-up whose answer is lost gets its token, if the tries are numbered. Nobody else gets one.

The node restarts between the two. --control: the request is lost, and not the answer.
"""

import json

from clients_net import Proxy
from founded import network, ready
from harness import Node, need
from leads_net import CONTROL, Person, finish, start

with network() as net:
    *_, home = start(net, 3, 1)
    admin, line = Person(home, "admin", home.token), Proxy(home.api)
    body = json.dumps({"code": admin.do("sign_up_link")["code"], "name": "Grace"})

    def attempt(url, header):
        guest = Node({"api": url, "token": "none"})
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
