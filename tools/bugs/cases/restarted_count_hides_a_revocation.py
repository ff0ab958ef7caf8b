"""An `accounts.db` from before a revocation gives no account to a namesake.

Somebody is revoked, and `accounts.db` is backed up. `users.db` is lost, and later Bob is revoked. The node gets a new key and that
backup, and a new Bob. With --control `users.db` is not lost."""

import shutil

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
    User(relay, "other")
    assume(relay.cli("user", "revoke", "other").returncode == 0, "nobody was revoked")
    relay.stop()
    shutil.copy(relay.home / "accounts.db", net.folder)
    if not CONTROL:
        (relay.home / "users.db").unlink()
    confirm(relay.start())
    assume(bob.caught_up()["rooms"], "he did not get his account back")
    assume(relay.cli("user", "revoke", "bob").returncode == 0, "he was not revoked")
    relay.stop()
    shutil.rmtree(relay.data)
    for name in ("node.key", "credential.json", "node.toml"):
        (relay.home / name).unlink()
    shutil.copy(net.folder / "accounts.db", relay.home)
    relay = net.join("relay", "relay", None)
    confirm(relay.start())
    assume(net.all_ready(), "the relay did not come back")
    second = User(relay, "bob")
    texts = second.texts(room, limit=100) if second.caught_up()["rooms"] else []
    finish(not texts, f"the second Bob reads {texts}")
