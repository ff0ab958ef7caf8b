"""A deleted message shows again, if its sender repeated the `send` with the same key after the deletion. No clock is wrong.

The repeat is the same message, and stays hidden. But it is published anew, so stores keep it for a retention from then, while
the deletion expires a retention after it was made, and nobody renews it. A node that reads the room between those two times
shows the message: that of somebody who joins, or one that has lost rooms.db. Nodes then disagree.

The retention is 60 s, and the repeat comes after 40 s. Links have 80 ms, and the members' nodes answer 50 calls a second: an idle
node on a quick link takes the repeat for postdated, and so renews the deletion by chance. With --control there is no repeat.
"""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person, User
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 6 --stores 3 --rtt-ms 80 --set store.retention=60s") as net:
    one, two, three = net.relays
    ada, bob, cy = (
        Person(one, "ada", rate=UNLIMITED),
        Person(two, "bob", rate=UNLIMITED),
        Person(three, "cy", rate=UNLIMITED),
    )
    rooms = {}
    for kind in ("public", "private"):
        room = ada.do("create", name="Garden", kind=kind)["room"]
        link = ada.do("link", room=room)["link"]
        bob.do("join", link=link)
        message = bob.do("send", room=room, text="abuse", key="k1")["id"]
        ada.do("delete", room=room, message=message)
        rooms[kind] = room, link, message
    deleted = time.monotonic()

    def keep_busy(person: User) -> None:
        while time.monotonic() < deleted + 46:
            person.ask("me")
            time.sleep(0.02)

    time.sleep(38)
    for person in (ada, bob):
        threading.Thread(target=keep_busy, args=[person], daemon=True).start()
    time.sleep(2)
    for room, _, message in rooms.values():
        if not CONTROL:
            need(
                bob.do("send", room=room, text="abuse", key="k1")["id"] == message,
                "set-up: the repeat is another message",
            )
        bob.do("send", room=room, text="harmless")
        need(within(10, lambda: ada.all_texts(room) == ["harmless"]), "set-up: the deletion does not hold")

    time.sleep(deleted + 68 - time.monotonic())
    back = 0
    for kind, (room, link, _) in rooms.items():
        cy.do("join", link=link)
    time.sleep(6)
    for kind, (room, link, _) in rooms.items():
        shown, found = cy.all_texts(room), cy.do("search", text="abuse", room=room)["messages"]
        need("harmless" in shown, "set-up: the newcomer lacks the history")
        print(
            f"{kind}: the moderator sees {ada.all_texts(room)}, and the newcomer {shown}; the newcomer's search finds {len(found)}"
        )
        back += "abuse" in shown
print(f"deleted_messages_shown_again={back} of 2")
sys.exit(back > 0)
