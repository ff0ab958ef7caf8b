"""A user who was revoked, and sign-up links that were closed, must not come back at a restore, though `users.db` was missing when that was done.

The cases are "user" and "link", and may be named. With --control the file is not lost."""

import json
import sys
import time

from ..drivers.backups import back_up, restore
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

cases = [it for it in ("user", "link") if it in sys.argv] or ["user", "link"]
with OperatedNetwork() as net:
    net.stores()
    revived = []
    for case in cases:
        relay = net.node(f"relay-{case}")
        assume(within(30, relay.ready), "the relay is not ready")
        admin, mallory = User(relay, "admin", relay.token), User(relay, "mallory")
        mallory.do("me")
        code = admin.do("sign_up_link", uses=20)["code"]
        relay.stop()
        backup = back_up(relay, f"backup-{case}")
        if not CONTROL:
            (relay.home / "users.db").unlink()
        assume(within(30, relay.start().ready), "the relay did not come back")
        if case == "link":
            admin.do("close_sign_ups")
        else:
            done = relay.cli("user", "revoke", "mallory")
            assume(done.returncode == 0 and "warning" not in done.stderr, f"user revoke: {done.stderr}")
        time.sleep(2)
        relay.stop()
        restore(relay, backup)
        assume(within(30, relay.start().ready), "the relay did not come back from the restore")
        time.sleep(5)
        if case == "link":
            status, _ = relay.call("POST", "/v1/chat/sign_up", json.dumps({"code": code, "name": "Eve"}))
        else:
            status, _ = mallory.ask("export")
        say(case, "gets", status)
        revived += [case] * (status == 200)
    finish(not revived, f"working again after the restore: {revived}")
