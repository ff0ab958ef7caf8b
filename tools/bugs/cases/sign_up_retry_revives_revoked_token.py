"""A token stays revoked once `user revoke` has confirmed that.

Somebody signs up by a link with uses left, in a numbered try, and the operator revokes that user. A retry of the sign-up then makes
the very same token work again. With --control the user revokes that token as a device, which does keep it out.
"""

import json

from ..drivers.api import Answer
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    code = User(relay, "admin", relay.token).do("sign_up_link", uses=20)["code"]

    def sign_up(number: int) -> Answer:
        headers = {"Content-Type": "application/json", "Ledgerpost-Try": f"5be1c0de5be1c0de/{number}"}
        return relay.call("POST", "/v1/chat/sign_up", json.dumps({"code": code, "name": "Eve"}), headers, token="none")

    status, made = sign_up(1)
    assume(status == 200, f"no sign-up: {status} {made}")
    eve = User(relay, made["user"], made["token"])
    if CONTROL:
        eve.ask("revoke_device", name="first")
    assume(relay.cli("user", "revoke", eve.name).returncode == 0, "she was not revoked")
    assume(eve.ask("me")[0] == 401, "the revocation did not hold at all")
    say("the retry gets", sign_up(2)[0])
    status = relay.publish("general", "I am back", token=eve.token)[0]
    finish(status == 401, f"the revoked token's publish gets {status}")
