"""Bob's client has had 1,200 short messages by `updates`. His node is killed, and starts on a copy of `rooms.db` from before those.
The client goes on from its cursor. A message may come again only in an answer that says `rebuilt`.

--control keeps the file."""

import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.people import Person
from ..drivers.steps import CONTROL, each, finish, need, within

COUNT = 1200

with cluster("--nodes 5 --stores 3") as net:
    first, second = net.relays
    ada, bob = Person(first, "ada"), Person(second, "bob")
    room = ada.room("Garden", bob, kind="public")

    def files() -> list[Path]:
        return list(second.data.glob("rooms.db*"))

    time.sleep(2)
    second.kill()
    backup = {path: path.read_bytes() for path in files()}
    second.start()
    cursor = bob.do("me")["cursor"]
    repeats: list[str] = []
    had: set[str] = set()

    def follow() -> bool:
        global cursor
        news = bob.do("updates", after=cursor)
        cursor, ids = news["cursor"], {it["id"] for it in news["messages"]}
        repeats.extend([] if news["rebuilt"] else ids & had)
        had.update(ids)
        return len(had) == COUNT and not news["more"]

    each(lambda number: ada.do("send", room=room, text=f"hello {number}", key="k"), range(COUNT), threads=8)
    need(within(20, follow), "set-up: the messages did not come")
    time.sleep(2)
    second.kill()
    if not CONTROL:
        for path in files():
            path.unlink()
        for path, content in backup.items():
            path.write_bytes(content)
    second.start()
    need(within(30, follow), "set-up: updates did not end")
    finish(not repeats, f"{len(repeats)} of {COUNT} messages came again in answers that do not say rebuilt")
