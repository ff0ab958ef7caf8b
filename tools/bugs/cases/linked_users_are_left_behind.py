"""If `users.db` is a symbolic link, the node replaces the link, so confirmed users never reach the volume that is kept and backed up.

The operator moves `users.db` and `accounts.db` to a volume and links them, as `linked_accounts_are_replaced` does for one of them.
The next start puts a plain file in place of the first link, with no word of it. Bob is added. The config's folder is then set up again from its
backup, which has the links. Bob's account is on the volume, but Bob is not: his token gets 401.

--control has no links, and backs the plain files up after Bob was added.
"""

import shutil

from ..drivers.backups import confirm
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    a, _, _ = net.stores()
    User(a, "ada").do("me")
    a.stop()
    volume, backup = net.folder / "volume", net.folder / "backup"
    if not CONTROL:
        volume.mkdir()
        for name in ("users.db", "accounts.db"):
            (a.home / name).symlink_to((a.home / name).rename(volume / name))
        shutil.copytree(a.home, backup, symlinks=True, ignore=shutil.ignore_patterns("data"))
    a.start()
    confirm(a)
    bob = User(a, "bob")
    account = bob.caught_up()["account"]
    a.stop()
    if CONTROL:
        shutil.copytree(a.home, backup, ignore=shutil.ignore_patterns("data"))
    links = [it.name for it in a.home.iterdir() if it.is_symlink()]

    shutil.rmtree(a.home)
    shutil.copytree(backup, a.home, symlinks=True)
    a.start()
    confirm(a)
    assume(within(30, a.ready), "the node is not ready")
    status, me = bob.ask("me")
    finish(me.get("account") == account, f"the links that the node left: {links}; Bob's token gets {status}")
