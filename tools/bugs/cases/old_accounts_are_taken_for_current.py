"""An `accounts.db` from before a revocation gives no account to a namesake (operating.md, Backups).

Bob is revoked. `node.key` is lost, so the operator joins again, and restores the other files from before that. He sees Bob in the list,
and puts the latest `users.db` back. A new Bob then reads the first one's room. With --control that file is there at the first start.
"""

import shutil

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    bob = User(relay, "bob")
    room = bob.do("create", name="Private", kind="private")["room"]
    bob.do("send", room=room, text="for the first Bob only")
    for name in ("users.db", "accounts.db"):
        shutil.copy(relay.home / name, net.folder)
    assume(relay.cli("user", "revoke", "bob").returncode == 0, "he was not revoked")
    relay.stop()
    shutil.copy(relay.home / "users.db", net.folder / "latest")
    shutil.rmtree(relay.data)
    for name in ("node.key", "credential.json", "node.toml"):
        (relay.home / name).unlink()
    relay = net.join("relay", "relay", None)
    for name in ("users.db", "accounts.db"):
        shutil.copy(net.folder / name, relay.home)
    if not CONTROL:
        assume(within(30, relay.start().ready), "the relay did not start")
        User(relay, "admin", relay.token).do("me")
        relay.stop()
    shutil.copy(net.folder / "latest", relay.home / "users.db")
    confirm(relay.start())
    assume(net.all_ready(), "the relay did not come back")
    second = User(relay, "bob")
    texts = second.texts(room, limit=100) if second.caught_up()["rooms"] else []
    finish(not texts, f"the second Bob reads {texts}")
