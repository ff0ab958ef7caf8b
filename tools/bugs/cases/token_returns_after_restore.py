"""No restore may revive a revoked token or a replaced admin token. In each case a user is revoked and the admin
token is replaced, and the network has both hashes. Then an older copy of the node's folder is started.

"unused": the node was set up in one place, and has only ever run from a copy. That machine dies, and the first
          folder is started. It never asks the network, so the first admin token works for good.
"moved":  the node ran, was moved, and is started in its old place again, while the stores are paused.
          Until it reaches them, both old tokens work, and the user's exports her account's key.
"late":   a backup is restored on a new machine, after the node was off for a retention (20 s here).

--control restores the backup on a new machine at once, in each case. Cases may be named."""

import json
import secrets
import signal
import sys
import time

from ..drivers.api import Api
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within


def revived(case: str) -> bool:
    with Network() as net:
        stores = net.grow(*["1GB"] * 3)
        if case == "late":
            for store in stores:
                config = store.config
                config.write_text(config.read_text().replace("\n[store]\n", '\n[store]\nretention = "20s"\n'))
                store.restart()
        first = net.add(name="home")
        if case == "unused":
            node = net.move(first, "server")
            node.start()
        else:
            first.start()
            node = first
        ready(node)
        ada = Person(node, "ada", pace=BRISK, rate=UNLIMITED)
        if case != "unused":
            first.stop()
            node = net.move(first, "server")
            ready(node.start())
            need(within(20, lambda: node.call("POST", "/v1/users-confirmation")[0] < 300), "set-up: no confirmation")

        need(node.call("DELETE", "/v1/users/ada")[0] == 204, "set-up: the revocation failed")
        node.token = secrets.token_hex(24)
        node.config.with_name("admin.token").write_text(node.token + "\n")
        node.child.send_signal(signal.SIGHUP)

        def is_told() -> bool:
            return (it := node.call("GET", "/v1/status"))[0] == 200 and not it[1].get("revocations_owed")

        time.sleep(3)
        need(
            within(20, is_told) and first.call("GET", "/v1/users")[0] == 401, "set-up: the admin token was not replaced"
        )
        node.stop()

        back = net.move(first, "new") if CONTROL or case == "late" else first
        if case == "late" and not CONTROL:
            time.sleep(60)
        for store in stores if case == "moved" else []:
            store.child.send_signal(signal.SIGSTOP)
        back.start()
        need(within(20, lambda: back.call("GET", "/v1/health")[0]), "set-up: the node did not start")
        time.sleep(15)
        # A thief has the tokens, and none of the node's files.
        thief, eve = Api(first.api, first.token), json.dumps({"name": "eve"})
        admin = thief.call("POST", "/v1/users", eve)[0]
        user = ada.ask("export")[0]
        print(
            f"{case}: 15 s after the start, the replaced admin token gets {admin} for adding a user, and the revoked user {user} for an export"
        )
        return admin == 201 or user == 200


cases = [it for it in sys.argv[1:] if it != "--control"] or ["unused", "moved", "late"]
count = sum(map(revived, cases))
print(f"a revoked token works again in {count} of {len(cases)} cases")
sys.exit(count > 0)
