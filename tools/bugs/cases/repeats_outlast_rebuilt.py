"""Bob's client has had 700 short messages by `updates`. His node stops, and `rooms.db` is removed, as rooms.md advises for damage.
The client goes on from its cursor. A message may come again only in an answer that says `rebuilt`.

--control keeps the file."""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, each, need, within

with cluster("--nodes 5 --stores 3") as net:
    first, second = net.relays
    ada, bob = Person(first, "ada", pace=BRISK, rate=UNLIMITED), Person(second, "bob", pace=BRISK, rate=UNLIMITED)
    room = ada.do("create", name="garden", kind="public")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    cursor = bob.do("me")["cursor"]
    repeats: list[str] = []
    had: set[str] = set()

    def follow() -> bool:
        global cursor
        news = bob.do("updates", after=cursor)
        cursor, ids = news["cursor"], {it["id"] for it in news["messages"]}
        repeats.extend([] if news["rebuilt"] else ids & had)
        had.update(ids)
        return len(had) == 700 and not news["more"]

    each(lambda number: ada.do("send", room=room, text=f"hello {number}", key="k"), range(700), threads=8)
    need(within(20, follow), "set-up: the messages did not come")
    second.kill()
    for path in [] if CONTROL else second.data.glob("rooms.db*"):
        path.unlink()
    second.start()
    need(within(30, follow), "set-up: updates did not end")
    print(f"{len(repeats)} of 700 messages came again in answers that do not say rebuilt")
    sys.exit(bool(repeats))
