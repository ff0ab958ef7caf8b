"""The retry of a demotion is acknowledged with nothing published, and the demotion is lost.

Ada's relay and one store are cut off just as she takes Cy's role of moderator. The change reaches only that store, and
she gets 503. The store's stream shows it to her node. The store dies, and the partition ends. Her retry gets 200, since
her node shows Cy as a member already. On every other node Cy stays a moderator, and goes on deleting others' messages.
Each of several rooms has one chance, since the store must be the source of the log's stream. Round trips of 300 ms make
it easy to hit the moment between the call's read and its publish.

--control: the partition begins a second before the call, which fails in the same way.
"""

import sys
import threading
import time

from founded import network
from harness import each, need
from record_rooms import Person, busiest_source, cut, heal, start

CONTROL, ROOMS = "--control" in sys.argv, 24

with network() as net:
    *stores, near, far = start(net, 5, 2, rtt="300ms")
    ada, bob, cy = Person(near, "ada"), Person(far, "bob"), Person(far, "cy")
    rooms = each(lambda n: ada.room(f"room{n}", bob, cy, kind="public"), range(ROOMS))
    time.sleep(3)
    store = busiest_source(
        stores, lambda: each(lambda room: ada.do("set_role", room=room, who=cy.id, role="moderator"), rooms)
    )
    time.sleep(6)

    threading.Timer(0.15, cut, (net, [near, store], "to ")).start()  # what is on its way still arrives
    threading.Timer(0.6, cut, (net, [near, store])).start()
    time.sleep(1 if CONTROL else 0)
    tries = each(lambda room: ada.call("set_role", room=room, who=cy.id, role="member")[0], rooms)
    need(set(tries) == {503}, f"set-up: the first tries got {tries}")
    role = lambda who, room: next(
        it["role"] for it in who.do("members", room=room)["members"] if it["account"] == cy.id
    )
    need(CONTROL or any(role(ada, room) == "member" for room in rooms), "set-up: no first try reached the store")
    store.kill()
    heal(net)
    time.sleep(20)

    each(lambda room: ada.do("set_role", room=room, who=cy.id, role="member"), rooms)
    time.sleep(40)
    need(all(role(ada, room) == "member" for room in rooms), "set-up: Ada's own node does not show the demotion")
    kept = [room for room in rooms if role(bob, room) == "moderator"]
    deletes = lambda room: cy.call("delete", room=room, message=bob.do("send", room=room, text="hello")["id"])[0] == 200
    figure = (
        f"40 s after {ROOMS} acknowledged demotions, Cy is a moderator in {len(kept)} rooms on another node, "
        f"and deletes Bob's message in {sum(each(deletes, rooms))}"
    )
    need(not kept, figure)
    print(figure)
