"""One relay's clock is 40 days behind, as after a boot with no battery, so a room's `send` gets 503. The clock
is put right, and the retry with the same key is acknowledged. That message must stay for the retention, but each
member's node deletes it at its next start, and whole pages then lack it.

--control leaves the clock right."""

import sys

from ..drivers.clocks import DAY, Clock
from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    first, second = net.relays
    clock = Clock(net.folder)
    first.restart(clock.env)
    ada, bob = Person(first, "ada", pace=BRISK, rate=UNLIMITED), Person(second, "bob", pace=BRISK, rate=UNLIMITED)
    room = ada.do("create", name="garden", kind="public")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    ada.do("send", room=room, text="before")

    clock.set(0 if CONTROL else -40 * DAY)
    status, answer = ada.ask("send", room=room, text="retried", key="k")
    need(status == (200 if CONTROL else 503), f"set-up: the first try got {status} {answer}")
    clock.set(0)
    sent = ada.do("send", room=room, text="retried", key="k")
    ada.do("send", room=room, text="after")
    print(f"the first try got {status}, and the retry is acknowledged with the time {sent['sent_at']}")
    need(
        within(10, lambda: all("retried" in it.texts(room, limit=500) for it in (ada, bob))),
        "set-up: the message was never shown",
    )

    first.restart()
    second.restart()

    def lacking() -> int:
        return sum("retried" not in it.texts(room, limit=500) for it in (ada, bob))

    within(45, lambda: lacking() == 2)
    print("after a restart the pages have", ada.texts(room, limit=500), "and", bob.texts(room, limit=500))
    count = lacking()
    print(f"whole pages lack an acknowledged message on {count} of 2 members' nodes")
    sys.exit(count > 0)
