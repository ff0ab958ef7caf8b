"""A sign-up link ends with the admin token that made it, and no restore may bring it back.

A thief makes a link with the leaked admin token while the node runs 0.3.0 ($LEDGERPOST_OLD, a build of 3d626c98).
"restore": the operator backs up, upgrades and replaces the token, which ends the link. Later that backup is restored.
"upgrade": the operator stops the node, deletes admin.token, and starts the new release.

With --control the new release makes the link. Cases may be named."""

import json
import sys

from ..drivers.backups import back_up, restore
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import BINARY, old_release
from ..drivers.steps import CONTROL, assume, finish, within


def revived(case: str) -> bool:
    with OperatedNetwork() as net:
        net.mixed_stores()
        net.invite("home")
        home = net.join("home", "home", None)
        if not CONTROL:
            home.program = old_release()
        file, leaked = home.home / "admin.token", home.token

        def start() -> None:
            assume(within(40, home.start().ready), "the node did not start")
            home.token = file.read_text().strip()
            assume(within(20, lambda: sign_up("none") != 503), "sign-ups are not served")

        def sign_up(code: str) -> int:
            return home.call("POST", "/v1/chat/sign_up", json.dumps({"code": code, "name": "Eve"}))[0]

        start()
        code = User(home, "admin", leaked).do("sign_up_link", uses=10)["code"]
        home.stop()
        copy = back_up(home, "backup")
        home.program = BINARY
        if case == "restore":
            start()
            assume(sign_up(code) == 200, "the upgrade ended the link")
            home.stop()
        file.unlink()
        start()
        if case == "restore":
            assume(sign_up(code) in (401, 403, 404), "the link did not end with its token")
            home.stop()
            restore(home, copy)
            start()
        assume(home.call("GET", "/v1/users", token=leaked)[0] == 401, "the leaked token works")
        status = sign_up(code)
        print(f"{case}: the leaked token gets 401, and its link {status}")
        return status == 200


cases = [it for it in sys.argv[1:] if it != "--control"] or ["restore", "upgrade"]
count = sum(map(revived, cases))
finish(not count, f"a replaced admin token's link makes users in {count} of {len(cases)} cases")
