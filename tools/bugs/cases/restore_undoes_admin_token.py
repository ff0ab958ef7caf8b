"""An admin token that `admin-token` has replaced must not come back with a restore, or the command must warn.

The token has leaked. The operator runs `admin-token`, which succeeds with no warning. To undo what the thief has done she then stops
the node, and restores its backup as the manual says. The leaked token works again, and nothing asks for `user confirm`.
With --stopped she stops the node first, and then no pause helps.

Promises: P121 (a replaced admin token ends for good), P71 (a restore revives no revoked token), P207.
Cause: `admin-token` (ledgerpost/src/operator/admin_token.rs) writes only the files. A running node finds that within five seconds,
and a stopped one at its next start. The command neither waits for the network nor warns, as `user revoke` does.

--control lets the node run for 8 s after the command."""

import shutil
import sys
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    home = relay(net, "home")
    ada, leaked = Person(home, "ada"), home.token
    must(home, "backup", "monday")
    if "--stopped" in sys.argv and not CONTROL:
        home.stop()
    done = home.cli("admin-token")
    assume(done.returncode == 0, f"admin-token: {done.stderr}")
    say(done.stdout.strip())
    time.sleep(8 * CONTROL)
    home.stop()
    shutil.move(home.home, net.folder / "home.old")
    shutil.copytree(net.folder / "monday", home.home)
    assume(within(30, home.start().ready), "the node did not come back")
    ada.do("me")
    status = home.call("GET", "/v1/users", token=leaked)[0]
    finish(status != 200 or "warning" in done.stderr, f"after the restore the replaced token gets {status}")
