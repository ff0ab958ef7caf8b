"""One `add_device` of a plain user stops all rooms of the node for about 7 s, and a few a minute have all others' calls refused.

Its `rooms` may name a room any number of times, up to the 1 MiB of a body. Each short name is compared with each of the user's
rooms, as text, on the one thread that serves all rooms (`Call::AddDevice` in chat/src/engine), and the time
is not charged to the account's share. Eve has 1,000 rooms, and names one 90,000 times, in three calls at a time. Ada sends in a room of her own meanwhile.

With --control Eve names each of her rooms once.
"""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each

with cluster("--nodes 4 --stores 3") as net:
    ada, eve = Bot(net.relays[0], "ada"), Bot(net.relays[0], "eve")
    room = ada.do("create", name="Garden", kind="public")["room"]
    rooms = each(lambda n: eve.do("create", name=f"r{n}", kind="public")["room"][:8], range(1000), threads=4)
    time.sleep(5)
    ada.do("send", room=room, text="before")
    names, end = rooms if CONTROL else rooms[:1] * 90_000, time.monotonic() + 40
    answers: list[int] = []

    def add() -> None:
        while time.monotonic() < end:
            answers.append(eve.ask("add_device", name="d", rooms=names)[0])
            time.sleep(1)

    for _ in range(3):
        threading.Thread(target=add, daemon=True).start()
    time.sleep(0.5)
    sends = []
    while time.monotonic() < end:
        began = time.monotonic()
        sends.append((ada.ask("send", room=room, text="hello")[0], time.monotonic() - began))
        time.sleep(0.5)
    refused, worst = sum(status != 200 for status, _ in sends), max(took for _, took in sends)
    print(f"Eve made {len(answers)} calls")
print(f"refused={refused} of {len(sends)}, slowest={worst:.1f}s")
sys.exit(refused > 0 or worst > 5)
