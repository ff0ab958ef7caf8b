"""A mention reaches everybody of that name (rooms.md, Daily use), and so nobody of another.

Each of four users, whose names share their first part in pairs, is called once by their whole name.
With `--control` the dot or hyphen is written as an underscore.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada = User(net.nodes[0], "ada", pace=ONCE)
    room = ada.do("create", name="Office")["room"]
    link = ada.do("link", room=room)["link"]
    names = ("john.smith", "john.doe", "deploy-test", "deploy-live")
    users = {name: User(net.nodes[1], f"user{number}", pace=ONCE) for number, name in enumerate(names)}
    for name, user in users.items():
        user.do("rename", name=name)
        user.do("join", link=link)
    wrong = 0
    for name in users:
        text = "@" + (name.replace(".", "_").replace("-", "_") if CONTROL else name) + " go ahead"
        sent = ada.do("send", room=room, text=text)["id"]
        called = [
            other
            for other, user in users.items()
            if user.do("messages", room=room, around=sent, limit=1)["messages"][0]["mentions_me"]
        ]
        print(text, "mentions", called)
        wrong += called != [name]
print(f"{wrong} of 4 messages mention the wrong people")
sys.exit(wrong > 0)
