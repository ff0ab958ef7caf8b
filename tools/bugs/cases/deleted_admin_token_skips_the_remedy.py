"""Replacing the admin token by deleting its file and restarting leaves the siblings' links open, and the secret that it could fetch.

Two siblings run 0.5.0, where the admin token fetches their secret, and are upgraded. The operator stops one, deletes `admin.token`,
and starts it. The old token is refused. But the secret stays, and a sign-up link of the other sibling still makes a user. The manual
says that replacing any sibling's admin token ends all links, and that the next replacement changes that secret.

--control replaces it with `admin-token`, while the node is stopped too.

Promise: P121.
"""

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import BINARY, last_release
from ..drivers.siblings import make_siblings, must, relay
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork(last_release()) as net:
    net.stores()
    one, other = relay(net, "one"), relay(net, "other")
    make_siblings(one, other)
    for node in one, other:
        node.stop()
        node.program = BINARY
        assume(within(30, node.start().ready), "a sibling is not ready after its upgrade")
    code = User(other, "admin", other.token).do("sign_up_link")["code"]
    secret, old = (one.home / "users.key").read_text(), one.token
    one.stop()
    if CONTROL:
        must(one, "admin-token")
    else:
        (one.home / "admin.token").unlink()
    assume(within(30, one.start().ready), "the node did not come back")
    one.token = (one.home / "admin.token").read_text().strip()
    assume(within(30, lambda: one.call("GET", "/v1/users", token=old)[0] == 401), "the old token is not refused")
    has_changed = within(20, lambda: (one.home / "users.key").read_text() != secret)
    assume(within(20, lambda: one.health() == (200, {"ready": True})), "the network lacks the replacement")
    status = User(one, "", "none").insist("sign_up", code=code, name="Eve")[0]
    finish(
        has_changed and status == 403, f"the secret {'changes' if has_changed else 'stays'}, and the link gets {status}"
    )
