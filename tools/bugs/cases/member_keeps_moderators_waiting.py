"""A plain member keeps their node's moderators from deleting and removing in a room, and its users from joining.

One job at a time writes to a room's log, first come first served, and one that has waited 8 s is refused (`run_jobs` in
rooms/src/driver/jobs.rs). One account may queue 256, which at a round trip of 100 ms is 26 s of work. Eve keeps deleting one
message of hers, at about a third of her rate. Ada, the owner, tries to delete Eve's others, and Dee to join.

With --control Eve makes one call at a time.
"""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL

with cluster("--nodes 4 --stores 3 --rtt-ms 100") as net:
    ada, eve, dee = (Bot(net.relays[0], it) for it in ("ada", "eve", "dee"))
    room = ada.do("create", name="Garden")["room"]
    link, who = ada.do("link", room=room)["link"], eve.account
    eve.do("join", link=link)
    own, *spam = [eve.do("send", room=room, text="spam")["id"] for _ in range(4)]
    is_over = False

    def flood() -> None:
        while not is_over:
            eve.ask("delete", room=room, message=own)
            time.sleep(0.02)

    for _ in range(1 if CONTROL else 250):
        threading.Thread(target=flood, daemon=True).start()
        time.sleep(0.03)
    time.sleep(8)
    calls = [(dee, "join", {"link": link})] + [(ada, "delete", {"room": room, "message": it}) for it in spam]
    refused, worst = 0, 0.0
    for person, call, fields in calls + [(ada, "remove", {"room": room, "who": who, "ban": True})] * 2:
        began = time.monotonic()
        status, answer = person.ask(call, **fields)
        refused, worst = refused + (status != 200), max(worst, time.monotonic() - began)
        print(f"{person.name}'s {call}: {status} after {time.monotonic() - began:.1f} s {answer.get('message', '')}")
    is_over = True
print(f"refused={refused} of 6, slowest={worst:.1f}s")
sys.exit(refused > 0 or worst > 5)
