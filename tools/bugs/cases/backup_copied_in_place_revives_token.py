"""A revoked user's token must not work again after two restores, if the first backup was copied over the file of a killed node.

`users.db` is backed up while the node runs, before and after Eve is added. The node is killed, and the operator copies the older
backup back with `cp`. Eve is revoked. Then the newer backup is restored.

--control deletes `users.db` before the first copy."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(within(30, relay.ready), "the relay is not ready")
    file = relay.home / "users.db"
    User(relay, "ada")
    older = file.read_bytes()
    eve = User(relay, "eve")
    eve.do("me")
    newer = file.read_bytes()
    time.sleep(2)
    relay.crash()
    if CONTROL:
        file.unlink()
    file.write_bytes(older)
    assume(within(30, relay.start().ready), "the relay did not come back")
    done = relay.cli("user", "revoke", "eve")
    assume(done.returncode == 0 and "warning" not in done.stderr, f"user revoke: {done.stderr}")
    time.sleep(2)
    relay.stop()
    file.write_bytes(newer)
    assume(within(30, relay.start().ready), "the relay did not come back from the restore")
    time.sleep(5)
    statuses = relay.publish("news", "back", token=eve.token)[0], eve.ask("export")[0]
    finish(min(statuses) not in (200, 201), f"the revoked user's publish and export get {statuses}")
