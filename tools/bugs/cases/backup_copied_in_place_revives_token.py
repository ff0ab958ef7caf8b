"""A revoked user's token works again after two restores, if the first backup was copied over the file of a killed node.

`users.json` is backed up while the node runs, before and after Eve is added. The node is killed, and the operator copies the older backup
back with `cp`. Eve is missing, so she is added again, and later revoked. Then the newer backup is restored. Her first token works at once.

--control deletes `users.json` before the first copy.
"""

import sys
import time

from operator_rooms import User, confirm, need, node, stores, verdict
from ops import network, within

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(within(30, relay.ready), "the relay is not ready")
    file = relay.home / "users.json"
    User(relay, "ada")
    older = file.read_bytes()
    eve = User(relay, "eve")
    eve.do("me")
    newer = file.read_bytes()
    relay.kill()
    if "--control" in sys.argv:
        file.unlink()
    file.write_bytes(older)
    need(within(30, relay.start().ready), "the relay did not come back")
    confirm(relay)
    User(relay, "eve")
    done = relay.cli("user", "revoke", "eve")
    need(done.returncode == 0 and "warning" not in done.stderr, f"user revoke: {done.stderr}")
    time.sleep(2)
    relay.stop()
    file.write_bytes(newer)
    need(within(30, relay.start().ready), "the relay did not come back from the restore")
    time.sleep(5)
    statuses = relay.publish("news", "back", token=eve.token)[0], eve.ask("export")[0]
    verdict(min(statuses) in (200, 201), f"the revoked user's publish and export get {statuses}")
