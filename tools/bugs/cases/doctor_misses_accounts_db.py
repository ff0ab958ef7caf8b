"""An accounts.db that anybody can read, as SQLite's own backup makes it, must not pass for private.

It holds every user's key. For `node.key` and `admin.token` the node or `doctor` objects.
With --control the restored file has mode 600.
"""

import os
import shutil
import sqlite3
import sys

from ..drivers.cluster import cluster
from ..drivers.programs import ledgerpost
from ..drivers.steps import CONTROL, need, within

os.umask(0o022)
with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    file, backup = node.config.with_name("accounts.db"), net.folder / "backup.db"
    need(node.call("POST", "/v1/chat/me")[0] == 200, "set-up: no account")
    sqlite3.connect(file).backup(sqlite3.connect(backup))
    node.kill()
    shutil.move(backup, file)
    if CONTROL:
        file.chmod(0o600)
    node.start()
    is_served = within(10, lambda: node.call("POST", "/v1/chat/me")[0] == 200)
    line = next(it for it in ledgerpost("doctor", "--config", node.config).stdout.splitlines() if "permissions" in it)
    mode = file.stat().st_mode & 0o777
    print(f"accounts.db has mode {mode:o}, and doctor says: {line}")
    sys.exit(is_served and mode & 0o077 != 0 and line.startswith("ok"))
