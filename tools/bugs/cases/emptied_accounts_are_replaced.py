"""An `accounts.db` that is cut to nothing must make no user a stranger.

A restore leaves such a file if the disk is full, or if the power fails just after the copy. Either the user has her account, whose
key is in the users' log, or her calls get 503 and the node leaves the file as it is.

--control leaves the first page.
"""

import os

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    a, _, _ = net.stores()
    ada = User(a, "ada")
    ada.do("create", name="Garden")
    account, file = ada.caught_up()["account"], a.home / "accounts.db"
    a.stop()
    size = 4096 if CONTROL else 0
    os.truncate(file, size)
    a.start()
    assume(within(30, a.ready), "the node is not ready")
    status, me = ada.ask("me")
    is_other = status == 200 and me["account"] != account
    finish(
        not is_other and (status == 200 or file.stat().st_size == size),
        f"`me` gets {status}{' as another account' * is_other}; the file has {file.stat().st_size} bytes; the log names it {a.log().count('accounts.db')} times; health: {a.health()[1]}",
    )
