"""A backup of "the files beside the config" that was made while the node ran must restore the accounts that it had.

Every other file there is replaced at one stroke, but SQLite changes accounts.db in place, so a copy that takes a while mixes
its versions (sqlite.org/howtocorrupt.html, 1.2). docs/operating.md#backups asks for a stop only at the restore. Here the copy
is read in pieces of 16 KiB, as by tar into a slow pipe, and between two pieces some users make a room.
If the mend is a command or a rule in the docs, `back_up` should follow that.

With --control the copy is made with SQLite's backup API.
"""

import json
import os
import shutil
import signal
import sqlite3
import sys
import time
from pathlib import Path

from harness import cluster, need, within
from talk import add_user


def chat(node, call, **fields):
    return node.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def back_up(file, backup, meanwhile):
    if "--control" in sys.argv:
        return sqlite3.connect(file).backup(sqlite3.connect(backup))
    size = file.stat().st_size
    with open(file, "rb", buffering=0) as source, open(backup, "wb") as target:
        while target.tell() < size:
            target.write(source.read(16 << 10))
            meanwhile()


with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    file, backup = Path(node.config).with_name("accounts.db"), net.folder / "backup.db"
    users = [add_user(node, f"user{n}") for n in range(100)]
    accounts = [chat(user, "me")[1]["account"] for user in users]
    turns = iter(users * 9)
    back_up(file, backup, lambda: [chat(next(turns), "create", name="Garden", kind="public") for _ in range(5)])
    os.kill(node.pid, signal.SIGTERM)
    need(
        within(15, lambda: not Path(node.data, "rooms.db-wal").exists() and not node.ready()), "set-up: it did not stop"
    )
    time.sleep(1)
    shutil.copyfile(backup, file)
    node.start()
    need(within(20, node.ready), "set-up: the node did not come back")
    time.sleep(2)
    answers = [chat(user, "me") for user in users]
    refused = sum(status != 200 for status, _ in answers)
    strangers = sum(
        status == 200 and answer["account"] != account for (status, answer), account in zip(answers, accounts)
    )
    try:
        verdict = sqlite3.connect(backup).execute("PRAGMA integrity_check").fetchone()[0]
    except sqlite3.DatabaseError as error:
        verdict = str(error)
    print("the backup:", " ".join(verdict.split())[:110])
    print(
        f"of {len(users)} users from before the backup, {refused} are refused and {strangers} silently got a new account"
    )
    sys.exit(refused + strangers > 0 or verdict != "ok")
