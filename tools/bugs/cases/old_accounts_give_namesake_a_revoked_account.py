"""A new user must not get the account of a revoked one of that name, after `accounts.db` is restored.

Grace has a private room. `users.db` is lost, and later she is revoked. The operator restores an `accounts.db` from before the loss,
and adds another Grace. With --control `users.db` is never lost."""

import shutil

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish

with OperatedNetwork() as net:
    net.stores()
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    grace = User(relay, "grace")
    room = grace.do("create", name="Hers")["room"]
    grace.do("send", room=room, text="private")
    relay.stop()
    shutil.copy(relay.home / "accounts.db", net.folder)
    if not CONTROL:
        (relay.home / "users.db").unlink()
    confirm(relay.start())
    assume(grace.caught_up()["rooms"], "she did not get her account back")
    assume(relay.cli("user", "revoke", "grace").returncode == 0, "she was not revoked")
    relay.stop()
    shutil.copy(net.folder / "accounts.db", relay.home)
    confirm(relay.start())
    namesake = User(relay, "grace")
    read = namesake.texts(room, limit=100) if namesake.caught_up()["rooms"] else []
    finish(not read, f"the namesake reads {read}")
