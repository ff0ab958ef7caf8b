"""`updates` gives each message once, unless it says `rebuilt`.

Bob's laptop follows a public room, and is given 20 messages while his phone sleeps. He is removed. The phone wakes, and asks
with its old cursor. He joins again. The laptop is given all 20 once more, with no `rebuilt`.

With --control the phone sleeps on.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 5 --stores 3") as net:
    here, there = net.relays
    ada, bob = Person(here, "ada", rate=UNLIMITED), Person(there, "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    phone = laptop = bob.do("me")["cursor"]
    rebuilt = False
    texts: list[str] = []

    def follow() -> list[str]:
        global laptop, rebuilt
        news = bob.do("updates", after=laptop)
        laptop, rebuilt = news["cursor"], rebuilt or news["rebuilt"]
        texts.extend(it["text"] for it in news["messages"])
        return texts

    for n in range(20):
        ada.do("send", room=room, text=str(n))
    need(within(20, lambda: len(follow()) == 20), "set-up: the room is not followed")
    ada.do("remove", room=room, who=bob.id)
    need(within(20, lambda: bob.ask("messages", room=room)[0] in (403, 404)), "set-up: the removal did not come")
    if not CONTROL:
        bob.do("updates", after=phone)
    bob.do("join", link=link)
    ada.do("send", room=room, text="last")
    need(within(20, lambda: "last" in follow()), "set-up: the room is not followed again")
    repeats = len(texts) - len(set(texts))
    print(f"repeats={repeats} rebuilt={rebuilt}")
sys.exit(repeats > 0 and not rebuilt)
