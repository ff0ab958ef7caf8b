"""`@Ada` reaches Ada Lovelace (rooms.md, Daily use), so `@Jean-Luc` must reach Jean-Luc Picard, as it did in 0.3.0.

With --control the first names have no hyphen or dot.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL

names = ["Jean-Luc Picard", "Anne-Marie Duval", "Ji-woo Kim", "J.R. Ewing"]
if CONTROL:
    names = [it.replace("-", "").replace(".", "") for it in names]
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, missed = Person(net.nodes[0], "ada", rate=UNLIMITED), []
    room = ada.do("create", name="Office")["room"]
    link = ada.do("link", room=room)["link"]
    for number, name in enumerate(names):
        user = Person(net.nodes[1], f"user{number}", rate=UNLIMITED)
        user.do("rename", name=name)
        user.do("join", link=link)
        sent = ada.do("send", room=room, text=f"@{name.split()[0]} go ahead")["id"]
        if not user.do("messages", room=room, around=sent, limit=1)["messages"][0]["mentions_me"]:
            missed.append(name)
print(f"{len(missed)} of 4 people were not reached by their first name: {missed}")
sys.exit(bool(missed))
