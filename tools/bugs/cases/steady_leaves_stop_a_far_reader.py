"""While people keep leaving a private room, a far member gets its messages ever later (P46, P48).

Three stores and a relay, whose round trips take 300 ms. Ada follows the room there. The owner, on a store, sends
every 0.4 s, while one of 60 members leaves as often. No message may take 10 s. --control: those leave another room.
"""

import threading
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import UNLIMITED, Person, shared_room
from ..drivers.steps import CONTROL, background, each, finish, say, within

MEMBERS, PAUSE = 60, 0.4


def leave(number: int) -> None:
    time.sleep(number * PAUSE)
    members[number].do("leave", room=left)


def follow(cursor: int) -> None:
    while True:
        status, updates = ada.ask("updates", after=cursor, wait=True)
        if status == 200:
            cursor = updates["cursor"]
            came.update((it["id"], time.monotonic()) for it in updates["messages"])


def look() -> None:
    while going.is_alive():
        pages.append((ada.ask("messages", room=room)[0], ada.counts(room)["held_up"]))
        time.sleep(1)


with Network() as net:
    first, second, _ = net.start(3, size="20GB")
    # Each end adds half.
    ready(far := net.launch("far", rtt="600ms"))
    owner, ada = Person(first, "owner", rate=UNLIMITED), Person(far, "ada", rate=UNLIMITED)
    members = each(lambda n: Person(second, f"member{n}"), range(MEMBERS), threads=16)
    room = shared_room(owner, ada, kind="private")
    left = shared_room(owner, ada, kind="private") if CONTROL else room
    door = owner.do("link", room=left)["link"]
    each(lambda it: it.do("join", link=door), members)
    ada.do("send", room=room, text="welcome")
    came, sent, pages = dict[str, float](), dict[str, float](), list[tuple[int, str | None]]()
    threading.Thread(target=follow, args=[ada.do("me")["cursor"]], daemon=True).start()
    going = background(lambda: each(leave, range(MEMBERS), threads=MEMBERS))
    looking = background(look)
    while going.is_alive():
        message = owner.do("send", room=room, text="hello")["id"]
        sent[message] = time.monotonic()
        time.sleep(0.4)
    looking.join()
    within(60, lambda: sent.keys() <= came.keys())
    delays = [round(came.get(it, time.monotonic()) - at, 1) for it, at in sent.items()]
    say(delays, pages)
    finish(max(delays) < 10, f"the slowest of {len(delays)} messages took {max(delays)} s to reach her")
