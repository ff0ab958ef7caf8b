"""A sign-up whose answer is lost has used up its link, and its retry gets no token.

--control: the request is lost, and not the answer.
"""

import json

from ..drivers.api import Api
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    home = net.start(3)[0]
    admin, line = Person(home, "admin", home.token), Proxy(home.api)
    fields = {"code": admin.do("sign_up_link")["code"], "name": "Grace"}
    (line.up if CONTROL else line.down).clear()
    status, _ = Api(line.url, "none").call("POST", "/v1/chat/sign_up", json.dumps(fields), timeout=3)
    need(status == 0, "set-up: the first try was answered")
    status, _ = admin.insist("sign_up", **fields)
    finish(status == 200, f"the retry of an unanswered sign-up gets {status}")
