"""A node whose restored config has a replaced `api.token` does not start, and the command that it names fails with the same words.

The operator replaces `api.token` and sends SIGHUP, as the table of leaks says, and later restores a backup from before that. The node
reads the network and refuses the old token, while its health has no warning. Its next start fails with "set a new one with `ledgerpost
admin-token`". That command, with or without --keep, fails with "set a new one with `ledgerpost admin-token`". Neither says to edit the config.

--control keeps the token in its file, where the node writes a new one by itself.

Promises: P45, P209.
"""

import shutil
import signal

from ..drivers.operators import OperatedNetwork
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = relay(net, "home", *([] if CONTROL else ['token = "the-first-long-token"']))
    old = home.token = home.token if CONTROL else "the-first-long-token"
    if not CONTROL:
        must(home, "admin-token", "--keep")
    assume(within(20, lambda: home.call("GET", "/v1/users")[0] == 200), "the first token does not work")
    must(home, "backup", "monday")
    if CONTROL:
        must(home, "admin-token")
    else:
        home.edit("the-first", "the-second")
        home.child.send_signal(signal.SIGHUP)
    assume(within(20, lambda: home.call("GET", "/v1/users", token=old)[0] == 401), "it was not replaced")
    assume(within(20, lambda: home.health() == (200, {"ready": True})), "the network lacks that")
    home.stop()
    shutil.rmtree(home.home)
    shutil.copytree(net.folder / "monday", home.home)
    home.start()
    assume(within(30, lambda: home.call("GET", "/v1/users", token=old)[0] == 401), "the old token is not refused")
    home.stop()
    done = home.cli("admin-token")
    is_circular = done.returncode and "with `ledgerpost admin-token`" in done.stderr and "api.token" not in done.stderr
    finish(not is_circular, f"admin-token exits with {done.returncode}: {done.stderr.strip()[:120]}")
