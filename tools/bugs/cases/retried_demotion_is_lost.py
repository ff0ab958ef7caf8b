"""The retry of a demotion is acknowledged with nothing published, and the demotion is lost.

Ada's relay and one store are cut off just as she takes Cy's role of moderator. The change reaches only that store, and
she gets 503. The store's stream shows it to her node. The store dies, and the partition ends. Her retry gets 200, since
her node shows Cy as a member already. On every other node Cy stays a moderator, and goes on deleting others' messages.
Each of several rooms has one chance, since the store must be the source of the log's stream. Round trips of 300 ms make
it easy to hit the moment between the call's read and its publish.

--control: the partition begins a second before the call, which fails in the same way.
"""

import threading
import time
from typing import Any

from ..drivers.network import Network, busiest_source
from ..drivers.people import LEISURELY, Person, User
from ..drivers.steps import CONTROL, each, need

ROOMS = 24

with Network() as net:
    *stores, near, far = net.start(5, 2, rtt="300ms", irc=False)
    ada, bob, cy = (
        Person(near, "ada", pace=LEISURELY),
        Person(far, "bob", pace=LEISURELY),
        Person(far, "cy", pace=LEISURELY),
    )
    rooms = each(lambda n: ada.room(f"room{n}", bob, cy, kind="public"), range(ROOMS))
    time.sleep(3)
    store = busiest_source(
        stores, lambda: each(lambda room: ada.do("set_role", room=room, who=cy.id, role="moderator"), rooms)
    )
    time.sleep(6)

    threading.Timer(0.15, net.cut, ([near, store], "to ")).start()  # what is on its way still arrives
    threading.Timer(0.6, net.cut, ([near, store],)).start()
    time.sleep(1 if CONTROL else 0)
    tries = each(lambda room: ada.ask("set_role", room=room, who=cy.id, role="member")[0], rooms)
    need(set(tries) == {503}, f"set-up: the first tries got {tries}")

    def role(who: User, room: str) -> Any:
        return next(it["role"] for it in who.do("members", room=room)["members"] if it["account"] == cy.id)

    need(CONTROL or any(role(ada, room) == "member" for room in rooms), "set-up: no first try reached the store")
    store.kill()
    net.heal()
    time.sleep(20)

    each(lambda room: ada.do("set_role", room=room, who=cy.id, role="member"), rooms)
    time.sleep(40)
    need(all(role(ada, room) == "member" for room in rooms), "set-up: Ada's own node does not show the demotion")
    kept = [room for room in rooms if role(bob, room) == "moderator"]

    def deletes(room: str) -> bool:
        return cy.ask("delete", room=room, message=bob.do("send", room=room, text="hello")["id"])[0] == 200

    figure = f"40 s after {ROOMS} acknowledged demotions, Cy is a moderator in {len(kept)} rooms on another node, and deletes Bob's message in {sum(each(deletes, rooms))}"
    need(not kept, figure)
    print(figure)
