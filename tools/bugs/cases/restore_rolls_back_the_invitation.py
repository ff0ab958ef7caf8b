"""The documented restore must not make an invitation forget its uses.

The invitation lies beside the config, as in the manual's first example. The operator makes a backup, and then invites Bob, who runs
a relay, and sets up a second store. She restores the node as the manual says: `mv ada ada.old && cp -a monday ada`. Nothing was
lost, and nothing warns. But Bob can no longer be revoked, and her next store gets the serial of her second, and is never listed.

Promises: P211 (a restored invitation learns its later uses), P61 (until revoked), P210.
Cause: `backup` (ledgerpost/src/operator/backup.rs) copies every file beside the config, so the invitation too, but no folder. The
restore so puts an old invitation in the place of the present one, and leaves `ada.json.uses` in the folder that is moved away.

A refusal will do, if its advice works. --control keeps the invitation in another folder."""

import shutil

from ..drivers.operators import OperatedNetwork
from ..drivers.siblings import must
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    net.stores()
    net.invite("ada", "--nodes", 32, "--operators", 4)
    own = "ada" if CONTROL else "home/ada"
    (net.folder / "home").mkdir()
    shutil.move(net.folder / "ada.json", net.folder / f"{own}.json")
    home = net.join("home", own).start()
    assume(net.all_ready(), "her store is not ready")
    must(home, "backup", "monday")
    net.invite("bob", by=own)
    net.join("bob", "bob", None).start()
    net.join("second", own).start()
    assume(net.all_ready(), "the later nodes are not ready")

    home.stop()
    shutil.move(home.home, net.folder / "home.old")
    shutil.copytree(net.folder / "monday", home.home)
    assume(within(40, home.start().ready), "her store did not come back")

    if "Put the folder" in net.cli("invite", "cy", "--from", f"{own}.json").stderr:
        shutil.copytree(net.folder / "home.old/ada.json.uses", home.home / "ada.json.uses")
    third = net.join("third", own).start()
    is_listed = within(20, third.ready)
    revoked = home.cli("revoke", "bob", "--from", f"{own}.json")
    say(third.health(), revoked.stderr.strip())
    figure = f"after the restore, revoke exits with {revoked.returncode}; her next store is ready: {is_listed}"
    finish(is_listed and revoked.returncode == 0, figure)
