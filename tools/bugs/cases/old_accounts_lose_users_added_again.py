"""An old `accounts.db` must serve the accounts that it holds, whatever has happened since.

Grace has a room, and the operator makes a backup. Then one of these happens, and later `accounts.db` is restored:

"lost":    `users.db` is lost.
"leaked":  she is revoked and added, and imports what `room recover` gives.
"both":    both files are lost.

With --control the backup is made after that."""

import shutil
import sys

from operator_rooms import User, confirm, need, node, stores, verdict
from ops import network, say

control = "--control" in sys.argv


def stopped(relay, work, *args):
    relay.stop()
    work(*args)
    confirm(relay.start())


with network() as net:
    stores(net)
    strangers = []
    for case in ("lost", "leaked", "both"):
        relay = node(net, case)
        need(net.all_ready(), "the relay is not ready")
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
        need(grace.caught_up()["account"] == account, "she did not get her account back")
        if control:
            grace.caught_up()
            stopped(relay, shutil.copy, file, backup)
        stopped(relay, shutil.copy, backup, file)
        me = grace.caught_up()
        say(f"{case}: same account: {me['account'] == account}, rooms: {len(me['rooms'])}, health: {relay.health()}")
        strangers += [case] * (me["account"] != account)
    verdict(strangers, f"a stranger though the file has her account: {strangers}")
