"""`admin-token` between an upgrade's stop and its first start must not lock the users out.

The operator stops 0.4.0, installs the new program, and runs `admin-token` before she starts it. The changelog has her do so,
with --keep, if she changes the token meanwhile. The node then refuses all users, and says that `users.json` "was restored from a
backup, moved or edited", which it was not. Only `user confirm` lets them in.

Promises: P248 (the first start loses nothing), P45 (a true cause).
Cause: the command writes the admin's record into a new `users.db`. `legacy::read` (users/src/legacy/mod.rs) takes that record,
`has_admin`, for a sign that the upgrade is over, and so `users.json` for one that has come back.

--control runs the command after the first start."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.programs import BINARY, old_release
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.mixed_stores()
    net.program = old_release()
    home = relay(net, "home")
    ada = Person(home, "ada")
    home.stop()
    home.program = BINARY
    if not CONTROL:
        must(home, "admin-token")
    assume(within(30, home.start().ready), "the node did not come back")
    if CONTROL:
        must(home, "admin-token")
    time.sleep(8)
    status, answer = ada.ask("me")
    finish(status == 200, f"after the upgrade her token gets {status} {answer.get('message', '')}")
