"""Siblings stay together through changes of their secret, beside the last release too, and one that is left alone can go on.

1. x, y, z and w are siblings under the last release. w is backed up, and x and y are upgraded.
2. Both replace their admin tokens at once, so each changes the secret. Then x removes z, and revokes Eve.
3. Over a retention later (20 s here) w is restored, still under the last release. It must follow all three changes by itself.
4. y loses its users' files, and the others die. `user confirm` must be refused, and work with --alone.

Promises: P212, P214, P205.
"""

import shutil
import time

from ..drivers.backups import USERS
from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person, User
from ..drivers.programs import BINARY, old_release
from ..drivers.siblings import listed, make_siblings, must, relay, through
from ..drivers.steps import assume, each, finish, within

with OperatedNetwork() as net:
    net.stores(settings='retention = "20s"')
    net.program = old_release()
    y, x, z, w = (relay(net, name, rtt="40ms") for name in "yxzw")
    make_siblings(y, x, z, w)
    eve, backup = Person(x, "eve"), net.folder / "backup"
    through(w, eve).do("me")
    time.sleep(6)
    must(w, "backup", backup)
    for node in (x, y):
        node.stop()
        node.program = BINARY
        assume(within(30, node.start().ready), "a node did not come back")
    each(lambda node: must(node, "admin-token"), [x, y], 2)
    time.sleep(5)
    if any(it.health() != (200, {"ready": True}) for it in (x, y, z, w)):
        finish(False, f"stranded by the new tokens: {[it.health() for it in (x, y, z, w)]}")
    w.stop()
    must(x, "sibling", "remove", z.id)
    must(x, "user", "revoke", "eve")
    for node in (x, y):
        node.token = (node.home / "admin.token").read_text().strip()
    ada = User(x, "ada")
    time.sleep(45)

    shutil.rmtree(w.home)
    shutil.copytree(backup, w.home)
    w.start()
    if not within(40, lambda: [through(w, it).ask("me")[0] for it in (eve, ada)] == [401, 200] and listed(w) == 3):
        finish(False, f"stranded by the restore: {w.health()}")

    y.stop()
    for name in USERS:
        (y.home / name).unlink()
    y.start()
    assume(within(30, lambda: "users.key" in y.health()[1].get("warning", "")), "y has no doubt")
    for node in (x, z, w):
        node.stop()
    statuses = [y.cli("user", "confirm", *it).returncode for it in ([], ["--alone"])]
    finish(
        statuses == [1, 0] and User(y, "kim").insist("me")[0] == 200,
        f"a node that is stranded alone is confirmed with {statuses}",
    )
