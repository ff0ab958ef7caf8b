"""`admin-token` must not replace one node's token while the environment names another.

`LEDGERPOST_API` names a node whose token has leaked, and `user list` goes there. `admin-token` in the same shell succeeds, but has
replaced the token of the node whose config lies in the current folder. The leaked one goes on working. With --api it is refused.

Promises: P179 (commands find their node as documented), P121.
Cause: `Target::local_config` (ledgerpost/src/operator/target.rs) looks at the flag, and not at the variable.

--control names the node by --api."""

import os

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import ledgerpost, run
from ..drivers.siblings import relay
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    here, far = relay(net, "here"), relay(net, "far")
    User(far, "ada")
    os.environ.update(LEDGERPOST_API=far.api, LEDGERPOST_TOKEN=far.token)
    assume("ada" in run("user", "list", cwd=here.home), "the variable names no node")
    status = ledgerpost("admin-token", *["--api", far.api] * CONTROL, cwd=here.home).returncode
    within(8, lambda: here.call("GET", "/v1/users")[0] == 401)
    named, local = (it.call("GET", "/v1/users")[0] for it in (far, here))
    finish(local == 200, f"it exits with {status}; the named node's old token gets {named}, and the other's {local}")
