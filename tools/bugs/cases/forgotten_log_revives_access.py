"""A backup is restored after the node was off for over a retention (20 s here), so the network has forgotten its users' log.

After the backup, a link's one use is spent and the admin token is replaced. The operator confirms the users, whose list shows no link.
With --keyless the backup has neither `users.db` nor `users.key`, as one of 0.4.0, and nobody confirms anything.
With --rolled-back too, its data folder is the very one that it ran in, as on a disk that is rolled back to 0.4.0.
With --control it is restored at once."""

import shutil
import sys
import time

from ..drivers.backups import USERS, confirm, restore
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores(settings='retention = "20s"')
    home = net.node("home")
    assume(net.all_ready(), "the relay is not ready")
    admin, backup = User(home, "admin", home.token), net.folder / "backup"
    code = admin.do("sign_up_link")["code"]
    assume(home.cli("backup", backup).returncode == 0, "no backup")
    admin.do("sign_up", code=code, name="ada")
    if is_keyless := "--keyless" in sys.argv:
        for name in USERS:
            (backup / name).unlink()
        assume(home.cli("admin-token").returncode == 0, "the token was not replaced")
        assume(within(20, lambda: admin.ask("me")[0] == 401), "the node did not follow")
    time.sleep(2)
    home.stop()
    time.sleep(0 if CONTROL else 45)
    data = shutil.move(home.data, net.folder / "data")
    shutil.rmtree(home.home)
    restore(home, backup)
    if "--rolled-back" in sys.argv:
        shutil.move(data, home.data)
    assume(within(30, home.start().ready), "it did not come back")
    if is_keyless:
        works = within(10, lambda: admin.ask("me")[0] == 200)
        assume(works or "user confirm" in admin.ask("me")[1]["message"], "the token gets no clear refusal")
        finish(not works, f"the replaced admin token works: {works}")
    assume(within(30, lambda: "warning" in home.health()[1] or admin.ask("me")[0] == 200), "it read nothing")
    confirm(home)
    admin.do("sign_up", code=admin.do("sign_up_link")["code"], name="bob")
    status = admin.ask("sign_up", code=code, name="eve")[0]
    finish(status == 403, f"the spent link gets {status}")
