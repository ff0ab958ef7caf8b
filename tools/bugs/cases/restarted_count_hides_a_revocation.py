"""An `accounts.db` from before a revocation gives no account to a namesake.

Somebody is revoked, and `accounts.db` is backed up. `users.db` is lost, and later Bob is revoked. The node gets a new key and that
backup, and a new Bob. With --control `users.db` is not lost."""

import shutil
import sys

from operator_rooms import User, confirm, need, node, stores, verdict
from ops import network

with network() as net:
    stores(net)
    relay = node(net, "relay")
    need(net.all_ready(), "the relay is not ready")
    bob = User(relay, "bob")
    room = bob.do("create", name="Private", kind="private")["room"]
    bob.do("send", room=room, text="for the first Bob only")
    User(relay, "other")
    need(relay.cli("user", "revoke", "other").returncode == 0, "nobody was revoked")
    relay.stop()
    shutil.copy(relay.home / "accounts.db", net.folder)
    if "--control" not in sys.argv:
        (relay.home / "users.db").unlink()
    confirm(relay.start())
    need(bob.caught_up()["rooms"], "he did not get his account back")
    need(relay.cli("user", "revoke", "bob").returncode == 0, "he was not revoked")
    relay.stop()
    shutil.rmtree(relay.data)
    for name in ("node.key", "credential.json", "node.toml"):
        (relay.home / name).unlink()
    shutil.copy(net.folder / "accounts.db", relay.home)
    relay = net.join("relay", "relay", None)
    confirm(relay.start())
    need(net.all_ready(), "the relay did not come back")
    second = User(relay, "bob")
    texts = second.texts(room) if second.caught_up()["rooms"] else []
    verdict(texts, f"the second Bob reads {texts}")
