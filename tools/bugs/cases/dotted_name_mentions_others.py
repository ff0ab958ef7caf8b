"""A mention reaches everybody of that name (rooms.md, Daily use), and so nobody of another.

Each of four users, whose names share their first part in pairs, is called once by their whole name.
With `--control` the dot or hyphen is written as an underscore.
"""

import json
import sys

from harness import cluster, need
from talk import add_user


def chat(user, call, **fields):
    return user.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def do(user, call, **fields):
    status, answer = chat(user, call, **fields)
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


control = "--control" in sys.argv
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada = add_user(net.nodes[0], "ada")
    room = do(ada, "create", name="Office")["room"]
    link = do(ada, "link", room=room)["link"]
    names = ("john.smith", "john.doe", "deploy-test", "deploy-live")
    users = {name: add_user(net.nodes[1], f"user{number}") for number, name in enumerate(names)}
    for name, user in users.items():
        do(user, "rename", name=name), do(user, "join", link=link)
    wrong = 0
    for name in users:
        text = "@" + (name.replace(".", "_").replace("-", "_") if control else name) + " go ahead"
        sent = do(ada, "send", room=room, text=text)["id"]
        called = [
            other
            for other, user in users.items()
            if do(user, "messages", room=room, around=sent, limit=1)["messages"][0]["mentions_me"]
        ]
        print(text, "mentions", called)
        wrong += called != [name]
print(f"{wrong} of 4 messages mention the wrong people")
sys.exit(wrong > 0)
