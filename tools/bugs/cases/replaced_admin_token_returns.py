"""An admin token that is replaced while the data folder is empty works again after a restore.

The operator stops the node, empties its data folder (or has a new disk) and deletes the leaked admin.token. The node
makes another, and refuses the old one. But it never tells the network, and health has no warning. After a later restore
of the backup on a new machine, the leaked token manages users again.

--control keeps the data folder while the token is replaced.
"""

import json
import shutil
import time

from ..drivers.backups import back_up
from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    home = net.node("home")
    assume(within(40, home.ready), "the relay did not become ready")
    leaked = home.token
    home.stop()
    copy = back_up(home, "backup")

    if not CONTROL:
        shutil.rmtree(home.data)
    (home.home / "admin.token").unlink()
    home.start()
    assume(within(40, home.ready), "the node did not come back")
    home.token = (home.home / "admin.token").read_text().strip()
    assume(home.call("GET", "/v1/users", token=leaked)[0] == 401, "the token was not replaced")
    time.sleep(5)
    say("replaced; health:", home.health(), "revocations owed:", home.status()["revocations_owed"])
    assume(within(60, lambda: not home.status()["revocations_owed"]), "the node still owes the network a revocation")

    home.stop()
    shutil.rmtree(home.home)
    home.home = shutil.copytree(copy, net.folder / "new-machine")
    home.config, home.data = home.home / "node.toml", home.home / "data"
    home.start()
    assume(within(40, home.ready), "the restored node did not become ready")
    time.sleep(5)
    status, _ = home.call(
        "POST", "/v1/users", json.dumps({"name": "thief"}), {"Content-Type": "application/json"}, token=leaked
    )
    finish(status == 401, f"after the restore, adding a user with the replaced admin token gets {status}")
