"""A sign-up link of 0.3.0 that ended with its admin token works again once the node gets a new key.

A thief makes a link with the leaked admin token while the node runs 0.3.0 ($LEDGERPOST_OLD, a build of 3d626c98). The operator
upgrades and replaces the token, which ends the link. Since `node.key` has leaked too, she joins again, as the manual says, and brings
along the current `users.db` and `accounts.db`. The link then makes users on the new node, which has another key and admin token.

With --control the new release makes the link.
"""

import json
import shutil

from ..drivers.backups import confirm
from ..drivers.node import Node
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import BINARY, old_release
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.mixed_stores()
    net.invite("old")
    old = net.join("old", "old", None)
    if not CONTROL:
        old.program = old_release()

    def sign_up(at: Node, code: str) -> int:
        def ask(code: str) -> int:
            return at.call("POST", "/v1/chat/sign_up", json.dumps({"code": code, "name": "Eve"}))[0]

        assume(within(30, lambda: ask("none") not in (0, 503)), "sign-ups are not served")
        return ask(code)

    assume(within(40, old.start().ready), "the node did not start")
    User(old, "ada")
    code = User(old, "admin", old.token).do("sign_up_link", uses=10)["code"]
    old.stop()
    old.program = BINARY
    assume(within(40, old.start().ready), "the upgrade failed")
    old.stop()
    (old.home / "admin.token").unlink()
    assume(sign_up(old.start(), code) == 403, "the link did not end with its token")
    old.stop()

    net.invite("new")
    new = net.join("new", "new", None)
    for name in ("users.db", "users.key", "accounts.db"):
        shutil.copy2(old.home / name, new.home)
    confirm(new.start())
    assume(within(40, new.ready), "the new node did not start")
    status = sign_up(new, code)
    finish(status != 200, f"the ended link's sign-up gets {status} on the new node")
