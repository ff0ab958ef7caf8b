"""Restoring a sound accounts.db after a kill must bring its accounts back.

Under 0.3.0 ($LEDGERPOST_OLD, a build of 3d626c98), a kill during a commit leaves `accounts.db-journal`. SQLite plays that
onto whatever file then has the name. The operator copies a backup in, and starts the new release.

--control: the journal is deleted at the restore.
"""

import os
import shutil
import sqlite3
import sys
import threading
import time
from contextlib import suppress

from operator_rooms import User, need, stores, verdict
from ops import BINARY, network, within

with network() as net:
    stores(net)
    net.invite("home")
    home = net.join("home", "home", None)
    home.binary = os.environ["LEDGERPOST_OLD"]
    file, journal, backup = home.home / "accounts.db", home.home / "accounts.db-journal", net.folder / "backup.db"

    def start():
        need(within(60, home.start().ready), "the node did not start")

    def people(prefix, count):
        return {it: it.do("me")["account"] for it in (User(home, f"{prefix}{n}") for n in range(count))}

    def is_hot():
        with suppress(OSError), open(journal, "rb") as it:
            return it.read(4) == bytes.fromhex("d9d505f9")

    def rename(user):
        while user.ask("rename", name=f"Ada {time.time()}")[0]:
            time.sleep(0.01)

    start()
    old = people("old", 20)
    home.stop()
    shutil.copy2(file, backup)
    start()
    people("new", 60)
    for user in old:
        threading.Thread(target=rename, args=[user], daemon=True).start()
        within(5, is_hot, step=0)
        home.kill()
        if is_hot():
            break
        start()
    need(is_hot(), "no kill fell into a commit")

    shutil.copy2(backup, file)
    if "--control" in sys.argv:
        journal.unlink()
    home.binary = BINARY
    start()
    lost = lambda: sum(user.ask("me")[1].get("account") != account for user, account in old.items())
    count = 0 if within(30, lambda: not lost(), 1) else lost()
    home.kill()
    check = "ok"
    if file.read_bytes().startswith(b"SQLite"):
        # A copy, or this check would play the journal itself.
        check, file = "malformed", shutil.copy(file, net.folder / "checked.db")
        with suppress(sqlite3.DatabaseError):
            check = " ".join(sqlite3.connect(file).execute("PRAGMA integrity_check").fetchone()[0].split())[:100]
    verdict(count or check != "ok", f"{count} of {len(old)} users did not get their account, and the file is: {check}")
