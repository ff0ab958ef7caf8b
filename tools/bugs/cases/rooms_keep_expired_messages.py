"""rooms.md: "A node forgets a message once stores hold nothing as old of its room." With no fault and a retention of 60 s,
one message a second goes to a room, each followed by one to a topic. The room may keep its own for a sixth of the retention
longer than the topic does, which is twice the longest wait between its checks.

--control keeps the room's log busy, by a `describe` each second."""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import BRISK, UNLIMITED, Person
from ..drivers.steps import CONTROL, need

RETENTION = 60

with cluster(f'--nodes 4 --stores 3 --set store.retention="{RETENTION}s"') as net:
    [node] = net.relays
    ada = Person(node, "ada", pace=BRISK, rate=UNLIMITED)
    room = ada.do("create", name="garden", kind="private")["room"]
    lag, began = 0.0, time.monotonic()
    gone: dict[str, float] = {}
    sent: list[str] = []
    while time.monotonic() - began < 2 * RETENTION:
        sent.append(f"m{len(sent)}")
        ada.do("send", room=room, text=sent[-1])
        need(node.publish("twin", sent[-1])[0] == 201, "set-up: a publish failed")
        if CONTROL:
            ada.do("describe", room=room, description=sent[-1])
        held = {it["text"] for it in node.page("twin", limit=500)[1]["messages"]}
        for text in set(sent) - held:
            gone.setdefault(text, time.monotonic())
        lag = max([lag] + [time.monotonic() - gone[text] for text in ada.texts(room, limit=500) if text in gone])
        time.sleep(1)
    need(gone, "set-up: nothing expired")
    print(
        f"the room showed a message for {lag:.0f} s after the stores let it go, {lag / RETENTION:.0%} of the retention"
    )
    sys.exit(lag > RETENTION / 6)
