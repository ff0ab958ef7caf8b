"""A revoked device's token and a closed sign-up link work again once a node that was ever restored gets a new key.

Ada revokes a device, and the admin closes a sign-up link. A backup is restored, and both rightly stay dead, also after a restart.
Later `node.key` leaks. As the manual says, the invitation is revoked and the operator joins again, and she brings along the node's
current `users.db` and `accounts.db`. Those still have the device and the link, and their revocations stayed with the old key and
data folder. `user list` shows neither, so she confirms. The device then exports Ada's account, and the link makes users.

--control leaves the restore out.
"""

import json
import shutil
import time

from ..drivers.backups import back_up, confirm, restore
from ..drivers.node import Node
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    a = net.stores()[0]
    old = net.node("old")
    assume(within(30, old.ready), "the relay is not ready")
    ada, admin = User(old, "ada"), User(old, "admin", old.token)
    phone, code = ada.do("add_device", name="phone")["token"], admin.do("sign_up_link", uses=5)["code"]

    def tries(at: Node) -> tuple[int, int]:
        sign_up = at.call("POST", "/v1/chat/sign_up", json.dumps({"code": code, "name": "Eve"}))
        return User(at, "phone", phone).ask("export")[0], sign_up[0]

    old.stop()
    backup = back_up(old, "backup")
    old.start()
    ada.do("revoke_device", name="phone")
    admin.do("close_sign_ups")
    old.stop()
    if not CONTROL:
        restore(old, backup)
    for _ in range(2):
        confirm(old.start())
        time.sleep(3)
        assume(tries(old) == (401, 403), "they work on the old node")
        old.stop()

    assume(a.cli("revoke", "old", "--from", "founder.json").returncode == 0, "revoke failed")
    net.invite("new")
    new = net.join("new", "new", None)
    for name in ("users.db", "users.key", "accounts.db"):
        shutil.copy2(old.home / name, new.home)
    confirm(new.start())
    time.sleep(5)
    device, link = tries(new)
    finish(
        200 not in (device, link), f"the revoked device's export gets {device}, and the closed link's sign-up {link}"
    )
