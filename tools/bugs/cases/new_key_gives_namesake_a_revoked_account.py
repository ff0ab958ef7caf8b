"""A new user must not get the account of a revoked one of that name, after the node has got a new key.

Bob has a private room, and is revoked. `node.key` is lost, so the operator joins again in the same folder, and keeps `users.db` and
`accounts.db`. Once all is calm he adds another Bob, who reads the first one's room. With --control only the data folder is lost.
"""

import shutil
import time

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    bob = User(relay, "bob")
    room = bob.do("create", name="Private", kind="private")["room"]
    bob.do("send", room=room, text="for the first Bob only")
    assume(relay.cli("user", "revoke", "bob").returncode == 0, "he was not revoked")
    time.sleep(3)
    relay.stop()
    shutil.rmtree(relay.data)
    if not CONTROL:
        for name in ("node.key", "credential.json", "node.toml"):
            (relay.home / name).unlink()
        relay = net.join("relay", "relay", None)
    relay.start()
    assume(net.all_ready(), "the relay did not come back")
    time.sleep(5)
    confirm(relay)
    second = User(relay, "bob")
    texts = second.texts(room, limit=100) if second.caught_up()["rooms"] else []
    finish(not texts, f"the second Bob reads {texts}")
