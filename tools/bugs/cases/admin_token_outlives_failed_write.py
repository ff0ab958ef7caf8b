"""An admin token that was set while the data folder's disk failed is never revoked when it is later replaced, so a restore revives it.

The token is replaced during two seconds of EIO. The disk recovers, and a backup is made. Later that token is replaced in turn, on a sound
disk, and health has no warning. After the backup is restored, and the node has read its revocations, the replaced token works again.

--control: the disk does not fail.
"""

import secrets
import shutil
import signal
import time
from pathlib import Path

from ..drivers.api import Api
from ..drivers.disks import SYNCS, WRITES, Disk
from ..drivers.network import Network
from ..drivers.node import Node, ready
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces


def replace(node: Node) -> Api:
    admin = Api(node.api, secrets.token_hex(24))
    (node.home / "admin.token").write_text(admin.token + "\n")
    node.child.send_signal(signal.SIGHUP)
    time.sleep(2)
    return admin


need_own_namespaces()
with Network() as net:
    disk = Disk(net)
    *_, relay = net.start(3, 1, env=disk.env)
    if not CONTROL:
        disk.fail(WRITES | SYNCS, relay.data)
    second = replace(relay)
    disk.mend()
    time.sleep(3)
    backup = shutil.copytree(relay.home, net.folder / "backup", ignore=shutil.ignore_patterns("data"))
    third = replace(relay)
    need(second.call("GET", "/v1/users")[0] == 401, "set-up: the token was not replaced")
    need(third.call("GET", "/v1/health") == (200, {"ready": True}), "set-up: health warns")

    relay.stop()
    shutil.rmtree(relay.home)
    shutil.copytree(backup, relay.home)
    for note in Path("/dev/shm").glob("ledgerpost-tokens-*"):
        note.unlink()
    relay.start()
    ready(relay)
    time.sleep(3)
    code = second.call("GET", "/v1/users")[0]
    finish(code == 401, f"after the restore, the replaced admin token gets {code}")
