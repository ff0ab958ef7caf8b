"""Where stores keep messages for under 15 days, a new account's backup expires and is not renewed until its node restarts.

A node learns the retention of a backup only by reading it, and never reads that of an account which it has just made. So it goes
by 30 days. Ada exports her account, and then joins three rooms, leaves one, changes her name and ignores Bob. Two retentions later
her node is lost, and she imports the export elsewhere. It says that it has caught up, and has none of that.

The retention is 30 s. With --control her node is restarted once after the export, and so reads the backup.
"""

import sys
import time
from typing import Any

from ..drivers.api import Json
from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 6 --stores 3 --set store.retention=30s") as net:
    old, new, other = net.relays
    ada, bob = Person(old, "ada", rate=UNLIMITED), Person(other, "bob", rate=UNLIMITED)

    def join(name: str, kind: str) -> Any:
        room = bob.do("create", name=name, kind=kind)["room"]
        return ada.do("join", link=bob.do("link", room=room)["link"])["room"]

    left = join("Left", "public")
    export = ada.do("export")["account"]
    if CONTROL:
        old.restart()
    join("One", "private")
    join("Two", "private")
    join("Three", "public")
    ada.do("leave", room=left)
    ada.do("rename", name="Ada Lovelace")
    ada.do("ignore", who=bob.id)
    time.sleep(60)

    def summary(me: Json) -> Json:
        return {"name": me["name"], "rooms": sorted(it["name"] for it in me["rooms"]), "ignored": len(me["ignored"])}

    before = summary(ada.do("me"))
    old.kill()
    moved = Person(new, "ada", rate=UNLIMITED)
    moved.do("import", account=export)
    need(within(20, lambda: not moved.do("me")["catching_up"]), "set-up: the account did not catch up")
    time.sleep(3)
    after = summary(moved.do("me"))
print(f"on the old node: {before}\nafter the import: {after}")
print(f"rooms_lost={len(set(before['rooms']) - set(after['rooms']))} of 3")
sys.exit(before != after)
