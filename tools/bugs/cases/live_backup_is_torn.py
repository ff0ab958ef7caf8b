"""A backup that `ledgerpost backup` has made while the node ran must be sound, and restore the accounts that it had.

Users make rooms all the while. With --control SQLite's own backup makes the copy."""

import itertools
import json
import os
import shutil
import signal
import sqlite3
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..drivers.api import Answer, Api
from ..drivers.cluster import cluster
from ..drivers.people import User
from ..drivers.programs import ledgerpost
from ..drivers.steps import CONTROL, need, within


def chat(node: Api, call: str, **fields: object) -> Answer:
    return node.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def back_up(file: Path, backup: Path, meanwhile: Callable[[], object]) -> None:
    if CONTROL:
        return sqlite3.connect(file).backup(sqlite3.connect(backup))
    with ThreadPoolExecutor() as pool:
        made = pool.submit(ledgerpost, "backup", backup.with_name("all"), "--config", file.with_name("node.toml"))
        while not made.done():
            meanwhile()
    need(made.result().returncode == 0, f"set-up: {made.result().stderr}")
    shutil.copy(backup.with_name("all") / file.name, backup)


with cluster("--nodes 4 --stores 3") as net:
    node = net.relays[0]
    file, backup = node.config.with_name("accounts.db"), net.folder / "backup.db"
    users = [User(node, f"user{n}") for n in range(100)]
    accounts = [chat(user, "me")[1]["account"] for user in users]
    turns = itertools.cycle(users)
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
