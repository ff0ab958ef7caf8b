"""A revocation that is confirmed must hold, though the node has old files and has yet to read its users' log.

After a backup, Ada is revoked and added again, and the links are closed and another is made. The backup is restored while the stores
are paused. The operator revokes Ada and closes the links, and then the stores return. With --control nothing is restored."""

import signal

from ..drivers.backups import restore
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    keepers, home = net.stores(), net.node("home")
    assume(net.all_ready(), "the relay is not ready")
    admin = User(home, "admin", home.token)
    User(home, "ada")
    assume(home.cli("backup", net.folder / "backup").returncode == 0, "no backup")
    assume(home.cli("user", "revoke", "ada").returncode == 0, "she was not revoked")
    ada = User(home, "ada")
    admin.do("close_sign_ups")
    code = admin.do("sign_up_link")["code"]
    # It waits for the network to have all so far.
    admin.do("sign_up", code=admin.do("sign_up_link")["code"], name="bob")
    home.stop()
    if not CONTROL:
        restore(home, net.folder / "backup")
    for it in keepers:
        it.child.send_signal(signal.SIGSTOP)
    home.start()
    assume(within(30, lambda: home.health()[0]), "it did not start")
    is_revoked = home.cli("user", "revoke", "ada").returncode == 0
    assume(home.cli("room", "close-sign-ups").returncode == 0, "the links were not closed")
    for it in keepers:
        it.child.send_signal(signal.SIGCONT)
    admin.caught_up()
    if not is_revoked:
        home.cli("user", "revoke", "ada")
    found = [ada.ask("me")[0], admin.ask("sign_up", code=code, name="eve")[0]]
    admin.do("sign_up", code=admin.do("sign_up_link")["code"], name="cy")
    finish(found == [401, 403], f"the revoked user and the closed link get {found}")
