"""Acknowledged messages of a private room reach no other member, because their key was never acknowledged.

Somebody leaves a room, so the next sender must publish a new key. Ada's relay and one store are cut off from the rest
as she sends: the key reaches only that store, and her send gets 503. The store's stream shows the key to her node.
The store then dies, and the partition ends. Her retry and all her later messages are sealed under that key, and
acknowledged. Bob's whole pages lack them, and say nothing. Each of several rooms has one chance, since the store must
be the source of the log's stream.

--control: the same partition, failed sends and dead store, but the store dies before she sends.
"""

import time

from ..drivers.network import Network, busiest_source
from ..drivers.people import LEISURELY, Person
from ..drivers.steps import CONTROL, each, need

ROOMS = 16

with Network() as net:
    *stores, near, far = net.start(5, 2, irc=False)
    ada, bob, cy = (
        Person(near, "ada", pace=LEISURELY),
        Person(far, "bob", pace=LEISURELY),
        Person(far, "cy", pace=LEISURELY),
    )
    rooms = [ada.room(f"room{n}", bob, cy) for n in range(ROOMS)]
    each(lambda room: ada.do("send", room=room, text="hello"), rooms)
    store = busiest_source(stores, lambda: [cy.do("leave", room=room) for room in rooms])
    time.sleep(4)
    each(lambda room: ada.do("typing", room=room), rooms)

    net.cut([near, store])
    if CONTROL:
        store.kill()
    time.sleep(0.3)
    tries = each(lambda room: ada.ask("send", room=room, text="first", key="1")[0], rooms)
    need(set(tries) == {503}, f"set-up: sends behind the partition got {tries}")
    if not CONTROL:
        store.kill()
    net.heal()
    time.sleep(20)

    sent = {room: {ada.do("send", room=room, text="first", key="1")["id"]} for room in rooms}
    for room in rooms:
        sent[room] |= {ada.do("send", room=room, text=f"later {n}")["id"] for n in range(4)}

    def lacks() -> dict[str, int]:
        return {room: n for room in rooms if (n := len(sent[room] - bob.ids(room)))}

    time.sleep(6)
    early = lacks()
    print(f"6 s after their acknowledgement Bob lacks {sum(early.values())} messages in {len(early)} rooms")
    for room in rooms:
        bob.do("send", room=room, text="anybody here?")
    time.sleep(70)
    for room in rooms:
        sent[room].add(ada.do("send", room=room, text="I am")["id"])
    time.sleep(6)
    late, held = lacks(), [it["held_up"] for it in bob.do("me")["rooms"] if it["held_up"]]
    figure = f"Bob's whole pages lack {sum(early.values())} of {5 * ROOMS} acknowledged messages, and still {sum(late.values())} in {len(late)} rooms over a minute after he has written too; held up: {len(held)}"
    need(not early and not late, figure)
    print(figure)
