"""Work on a room of 100,000 messages holds up no other room, and its purge is answered before the node has worked through it.

Eve fills a room while Bob's node is off. That node then takes the backlog in, Ada purges Eve, and Bob leaves, so his node drops the room.
Cy is on Bob's node and in no room, and keeps asking for `me`.

With --control the room has 100 messages.
"""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need, within

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    here, there = net.relays
    ada, eve = Bot(here, "ada"), Bot(here, "eve", rate=100_000)
    bob, cy = Bot(there, "bob"), Bot(there, "cy")
    room = ada.do("create", name="Garden", kind="private")["room"]
    link = ada.do("link", room=room)["link"]
    for it in (eve, bob):
        it.do("join", link=link)
    bob.texts(room)
    there.kill()

    def words(n: int) -> str:
        return " ".join(f"w{n * it % 50_021}" for it in range(1, 31))

    each(lambda n: eve.do("send", room=room, text=words(n)), range(100 if CONTROL else 100_000))
    ada.do("send", room=room, text="end")
    there.start()
    cy.do("me")
    waits: list[float] = []

    def probe() -> None:
        while True:
            began = time.monotonic()
            cy.ask("me")
            waits.append(time.monotonic() - began)
            time.sleep(0.05)

    def slowest() -> float:
        time.sleep(1)
        cy.do("me")
        time.sleep(1)
        worst, waits[:] = max(waits), []
        return round(worst, 1)

    threading.Thread(target=probe, daemon=True).start()

    def last() -> list[str]:
        return [it["text"] for it in bob.ask("messages", room=room, limit=2)[1].get("messages", [])]

    need(within(180, lambda: "end" in last()), "set-up: the backlog did not come")
    held = {"backlog": slowest()}
    began = time.monotonic()
    status, _ = ada.ask("remove", room=room, who=eve.account, purge=True)
    answered = time.monotonic() - began
    need(within(180, lambda: last() == ["end"]), "set-up: the purge did not end")
    ended = time.monotonic() - began
    held["purge"] = slowest()
    bob.do("leave", room=room)
    held["leave"] = slowest()
print(f"the purge got {status} after {answered:.1f} of its {ended:.1f} s, and a bystander waited for {held} s")
sys.exit(status != 200 or answered > max(1, ended / 2) or max(held.values()) > 2)
