"""`backup` succeeds with no warning though it cannot find the node's key, and that backup restores nothing.

The config names `node.key` on another volume. While the node runs, that volume is unmounted, which here leaves an empty folder.
`backup` says "Copied 7 files" and exits with 0. The same goes for a TLS key or the credential.

--link has the folder of a named file be a link, `keys/current -> 2027`. The backup has `keys/2027/`, no link, and no word of it,
so the manual's restore gives a node that does not start.
--control leaves the volume in place, or names the folder itself.

Promises: P210, P176.
"""

import shutil
import sys

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = net.add(None, "home")
    volume = home.home / "keys" / "2027" if "--link" in sys.argv else net.folder / "volume"
    volume.mkdir(parents=True)
    shutil.move(home.home / "node.key", volume)
    named = str(volume)
    if "--link" in sys.argv:
        volume.with_name("current").symlink_to("2027")
        named = "keys/2027" if CONTROL else "keys/current"
    home.edit('key = "node.key"', f'key = "{named}/node.key"')
    assume(within(30, home.start().ready), "the node is not ready")
    if not CONTROL and "--link" not in sys.argv:
        volume.rename(net.folder / "unmounted")
        volume.mkdir()
    done = home.cli("backup", "monday")
    if done.returncode or done.stderr:
        finish(True, f"backup says {done.stderr.strip()}")
    said = done.stdout.strip().splitlines()[-1]
    if not list((net.folder / "monday").rglob("node.key")):
        finish(False, f"the backup is of no use, with no key: {said}")
    home.stop()
    home.home.rename(net.folder / "home.old")
    shutil.copytree(net.folder / "monday", home.home, symlinks=True)
    home.start()
    within(30, lambda: home.ready() or not home.running())
    finish(
        home.ready(), "it is restored" if home.ready() else f"the backup is of no use: {home.log().splitlines()[-1]}"
    )
