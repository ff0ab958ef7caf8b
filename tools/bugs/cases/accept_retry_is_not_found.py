"""A node is killed during the `accept` of a direct request, so the caller has no answer and asks again. The retry
must give the room, as a second `join` does. It gets 404, "you know no such invitation", whenever the first try had
reached the stores. The kills come ever later, and each is followed by a restart.

--control kills the node just before each `accept`."""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3 --rtt-ms 100") as net:
    home, other = net.relays
    bob, wrong, unanswered = Person(home, "bob", pace=BRISK, rate=UNLIMITED), 0, 0

    def request(name: str) -> tuple[str, str]:
        room = Person(other, name, pace=BRISK, rate=UNLIMITED).do("direct", who=bob.id)["room"]
        return room, bob.invitation(room)

    (_, invitation), began = request("first"), time.monotonic()
    bob.do("accept", invitation=invitation)
    takes = time.monotonic() - began
    for turn in range(12):
        (room, invitation) = request(f"u{turn}")
        answers: list[int] = []
        if not CONTROL:
            caller = threading.Thread(target=lambda: answers.append(bob.ask("accept", invitation=invitation)[0]))
            caller.start()
            time.sleep(takes * (0.6 + turn / 30))
        home.restart()
        if 200 in answers:
            continue
        unanswered += 1
        need(within(20, lambda: not bob.do("me")["catching_up"]), "set-up: the node did not catch up")
        status, answer = bob.insist("accept", invitation=invitation)
        is_in = room in [it["id"] for it in bob.do("me")["rooms"]]
        print(
            f"turn {turn}: the retry gets {status} {answer.get('message', '')!r}, and he is {'in' if is_in else 'NOT in'} the room"
        )
        wrong += status != 200
    need(unanswered >= 3, "set-up: the kills came too late")
    print(f"{wrong} of {unanswered} retries of an unanswered accept are refused for good")
    sys.exit(wrong > 0)
