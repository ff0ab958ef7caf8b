"""An old `accounts.db` must serve the accounts that it holds, whatever has happened since.

Grace has a room, and the operator makes a backup. Then one of these happens, and later `accounts.db` is restored:

"lost":    `users.db` is lost.
"leaked":  she is revoked and added, and imports what `room recover` gives.
"both":    both files are lost.

With --control the backup is made after that."""

import shutil
from collections.abc import Callable

from ..drivers.backups import confirm
from ..drivers.node import Node
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say


def stopped(relay: Node, work: Callable[..., object], *args: object) -> None:
    relay.stop()
    work(*args)
    confirm(relay.start())


with OperatedNetwork() as net:
    net.stores()
    strangers = []
    for case in ("lost", "leaked", "both"):
        relay = net.node(case)
        assume(net.all_ready(), "the relay is not ready")
        file, backup = relay.home / "accounts.db", net.folder / f"{case}.db"
        grace = User(relay, "grace")
        grace.do("create", name="Hers")
        account = grace.do("me")["account"]
        stopped(relay, shutil.copy, file, backup)
        if case == "leaked":
            relay.cli("user", "revoke", "grace")
            grace = User(relay, "grace")
            grace.do("import", account=relay.cli("room", "recover", "grace").stdout.splitlines()[0])
        else:
            stopped(relay, (relay.home / "users.db").unlink)
            if case == "both":
                stopped(relay, file.unlink)
        assume(grace.caught_up()["account"] == account, "she did not get her account back")
        if CONTROL:
            grace.caught_up()
            stopped(relay, shutil.copy, file, backup)
        stopped(relay, shutil.copy, backup, file)
        me = grace.caught_up()
        say(f"{case}: same account: {me['account'] == account}, rooms: {len(me['rooms'])}, health: {relay.health()}")
        strangers += [case] * (me["account"] != account)
    finish(not strangers, f"a stranger though the file has her account: {strangers}")
