"""Restoring a sound accounts.db after a kill must bring its accounts back.

Under 0.3.0 ($LEDGERPOST_OLD, a build of 3d626c98), a kill during a commit leaves `accounts.db-journal`. SQLite plays that
onto whatever file then has the name. The operator copies a backup in, and starts the new release.

--control: the journal is deleted at the restore.
"""

import shutil
import sqlite3
import threading
import time
from contextlib import suppress
from pathlib import Path

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import BINARY, old_release
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.mixed_stores()
    net.invite("home")
    home = net.join("home", "home", None)
    home.program = old_release()
    file, journal, backup = home.home / "accounts.db", home.home / "accounts.db-journal", net.folder / "backup.db"

    def start() -> None:
        assume(within(60, home.start().ready), "the node did not start")

    def people(prefix: str, count: int) -> dict[User, str]:
        return {it: it.do("me")["account"] for it in (User(home, f"{prefix}{n}") for n in range(count))}

    def is_hot() -> bool:
        with suppress(OSError), open(journal, "rb") as it:
            return it.read(4) == bytes.fromhex("d9d505f9")
        return False

    def rename(user: User) -> None:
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
        home.crash()
        if is_hot():
            break
        start()
    assume(is_hot(), "no kill fell into a commit")

    shutil.copy2(backup, file)
    if CONTROL:
        journal.unlink()
    home.program = BINARY
    start()

    def lost() -> int:
        return sum(user.ask("me")[1].get("account") != account for user, account in old.items())

    count = 0 if within(30, lambda: not lost(), 1) else lost()
    home.crash()
    check = "ok"
    if file.read_bytes().startswith(b"SQLite"):
        # A copy, or this check would play the journal itself.
        check, file = "malformed", Path(shutil.copy(file, net.folder / "checked.db"))
        with suppress(sqlite3.DatabaseError):
            check = " ".join(sqlite3.connect(file).execute("PRAGMA integrity_check").fetchone()[0].split())[:100]
    finish(
        not count and check == "ok", f"{count} of {len(old)} users did not get their account, and the file is: {check}"
    )
