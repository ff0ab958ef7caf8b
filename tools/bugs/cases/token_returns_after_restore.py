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
from pathlib import Path
from unittest.mock import patch

from founded import network, ready
from harness import Node, need, within
from suspects_drivers import CONTROL, Person, copy, restart, stop


def revived(case):
    with network() as net:
        stores = net.stores(3, "--store", "1GB")
        if case == "late":
            for store in stores:
                config = Path(store.config)
                config.write_text(config.read_text().replace("\n[store]\n", '\n[store]\nretention = "20s"\n'))
                restart(store)
        with patch.object(Node, "start"):
            first = net.add("home")
        first.child = stores[0].child
        if case == "unused":
            node = copy(net, first, "server")
            node.start()
        else:
            first.start()
            node = first
        ready(node)
        ada = Person(node, "ada")
        if case != "unused":
            stop(first)
            node = copy(net, first, "server")
            node.start(), ready(node)
            need(within(20, lambda: node.call("POST", "/v1/users-confirmation")[0] < 300), "set-up: no confirmation")

        need(node.call("DELETE", "/v1/users/ada")[0] == 204, "set-up: the revocation failed")
        node.token = secrets.token_hex(24)
        Path(node.config).with_name("admin.token").write_text(node.token + "\n")
        node.child.send_signal(signal.SIGHUP)
        is_told = lambda: (it := node.call("GET", "/v1/status"))[0] == 200 and not it[1].get("revocations_owed")
        time.sleep(3)
        need(
            within(20, is_told) and first.call("GET", "/v1/users")[0] == 401, "set-up: the admin token was not replaced"
        )
        stop(node)

        back = copy(net, first, "new") if CONTROL or case == "late" else first
        if case == "late" and not CONTROL:
            time.sleep(60)
        for store in stores if case == "moved" else []:
            store.child.send_signal(signal.SIGSTOP)
        back.start()
        need(within(20, lambda: back.call("GET", "/v1/health")[0]), "set-up: the node did not start")
        time.sleep(15)
        # A thief has the tokens, and none of the node's files.
        thief, eve = Node({"api": first.api, "token": first.token}), json.dumps({"name": "eve"})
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
