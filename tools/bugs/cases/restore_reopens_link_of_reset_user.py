"""A sign-up link that works once must stay spent through a restore, though its user has been reset.

The admin makes a link that outlasts the retention (20 s here), and a backup. Ada signs up with it. She is reset, and takes a
new token. A retention later the backup is restored. Health is good, nothing asks for `user confirm`, and Eve signs up with Ada's link.

Promises: P122 (a link works once), P71 (a restore revives no closed link).
Cause: a start gives back each of its node's claims whose token is neither a device nor ended (`release_lost_claims`,
users/src/users/sign_ups.rs). A reset ends a device with no `End` of its own, and that device is then renewed no more (`Log::matters`).
So a copy that never had it takes the claim for one that a crash has cut short.

--control resets nobody."""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores(settings='retention = "20s"')
    home, backup = relay(net, "home"), net.folder / "backup"
    admin, guest = User(home, "admin", home.token), User(home, "guest", "none")
    code = admin.do("sign_up_link", expires_in="90d")["code"]
    must(home, "backup", backup)
    name = guest.do("sign_up", code=code, name="ada")["user"]
    if not CONTROL:
        guest.do("sign_up", code=must(home, "user", "reset", name), name="ada")
    assume(guest.insist("sign_up", code=code, name="eve")[0] == 403, "the link was not spent")
    time.sleep(35)
    home.stop()
    shutil.rmtree(home.home)
    shutil.copytree(backup, home.home)
    assume(within(30, home.start().ready) and admin.insist("me")[0] == 200, "the node did not come back")
    say("health:", home.health())
    status = guest.insist("sign_up", code=code, name="eve")[0]
    finish(status == 403, f"after the restore the spent link gets {status}")
