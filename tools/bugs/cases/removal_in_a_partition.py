"""One partition leaves a node without acknowledged messages of a private room, until it is restarted.

Ada's node, one of five stores, is cut off just as she removes Cy. The removal and its new key reach only her own disk,
and she gets 503. Her node believes them, and a minute later stops following the room's old topic: it reads that once
more, as the partition ends, and never again. The others hear of the removal a second or two after that, and until
then Bob's messages go to the old topic. Ada's whole pages and `updates` lack them.
Round trips take 300 ms and the rooms' removals begin within 600 ms, so the cut falls between the read and the publish of some.

--control: the partition begins a second before the removal, which fails in the same way.
"""

import threading
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

from ..drivers.api import Json
from ..drivers.network import Network
from ..drivers.people import LEISURELY, Person, User
from ..drivers.steps import CONTROL, each, need

ROOMS = 16

with Network() as net:
    stores = net.start(5, rtt="300ms", irc=False)
    ada, bob, cy = (
        Person(stores[4], "ada", pace=LEISURELY),
        Person(stores[1], "bob", pace=LEISURELY),
        Person(stores[2], "cy", pace=LEISURELY),
    )
    rooms = each(lambda n: ada.room(f"room{n}", bob, cy), range(ROOMS))
    each(lambda room: bob.do("send", room=room, text="hello"), rooms)
    time.sleep(8)
    cursor = ada.do("me")["cursor"]

    threading.Timer(0.6, net.cut, ([stores[4]], "to ")).start()  # what is on its way still arrives
    threading.Timer(1.05, net.cut, ([stores[4]],)).start()
    time.sleep(2 if CONTROL else 0)

    def remove(room: str) -> int:
        time.sleep(0.6 * rooms.index(room) / ROOMS)
        return ada.ask("remove", room=room, who=cy.id)[0]

    failed = [room for room, status in zip(rooms, each(remove, rooms)) if status == 503]
    believed = sum(len(ada.do("members", room=room)["members"]) == 2 for room in failed)
    need(CONTROL or believed, "set-up: no removal reached Ada's own disk")

    over = threading.Event()

    def talk(room: str) -> set[str]:
        acked = set()
        while not over.wait(0.3):
            status, answer = bob.ask("send", room=room, text="news")
            acked |= {answer["id"]} if status == 200 else set()
        return acked

    with ThreadPoolExecutor(ROOMS) as pool:
        time.sleep(55)
        talks = [pool.submit(talk, room) for room in rooms]
        time.sleep(10)
        net.heal()
        time.sleep(15)
        over.set()
    sent = {room: it.result() for room, it in zip(rooms, talks)}
    time.sleep(35)

    def lacks(who: User) -> Json:
        return dict(zip(rooms, each(lambda room: sent[room] - who.ids(room), rooms)))

    def count(lacking: Mapping[str, set[str]]) -> int:
        return sum(map(len, lacking.values()))

    paged, more = lacks(ada), True
    told: set[str] = set()
    while more:
        news = ada.do("updates", after=cursor)
        told, cursor, more = told | {it["id"] for it in news["messages"]}, news["cursor"], news["more"]
    need(count(lacks(bob)) == 0, "set-up: Bob's own node lacks messages")
    figure = f"50 s after the heal Ada's whole pages lack {count(paged)} of {count(sent)} acknowledged messages, in {sum(map(bool, paged.values()))} rooms of the {believed} whose removal her node believed; `updates` missed {sum(len(it - told) for it in sent.values())}"
    need(count(paged) == 0 and all(it <= told for it in sent.values()), figure)
    print(figure)
