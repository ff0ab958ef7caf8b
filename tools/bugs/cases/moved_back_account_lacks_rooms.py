"""An account that moves back to its first node must be the same person in the same rooms there (rooms.md, Accounts).

Dee moves, joins a room and is renamed. Then she takes a new export back to her first node, and tries it as her old user and as a new one.
It is enough if either ends up with her rooms, with or without the import. With `--control` she moves on to a third node.
"""

import json
import sys
import time

from harness import cluster, need, within
from talk import add_user


def chat(user, call, **fields):
    return user.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def do(user, call, **fields):
    status, answer = chat(user, call, **fields)
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


control = "--control" in sys.argv
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    first, second, third = net.nodes
    ada, dee, away = add_user(third, "ada"), add_user(first, "dee"), add_user(second, "dee")
    links = [do(ada, "link", room=do(ada, "create", name=name)["room"])["link"] for name in ("Before", "After")]
    do(dee, "join", link=links[0])
    do(away, "import", account=do(dee, "export")["account"])
    need(within(20, lambda: not do(away, "me")["catching_up"]), "set-up: the first move did not end")
    do(away, "join", link=links[1]), do(away, "rename", name="Dee Moved")
    export = do(away, "export")["account"]
    users = [add_user(third, "back")] if control else [dee, add_user(first, "back")]
    for user in users:
        print("import:", *chat(user, "import", account=export))

    def best():
        return max((do(user, "me") for user in users), key=lambda me: len(me["rooms"]))

    within(30, lambda: time.sleep(0.4) or len(best()["rooms"]) == 2)
    me = best()
print(f"she is {me['name']!r} with {len(me['rooms'])} of 2 rooms, and catching_up is {me['catching_up']}")
sys.exit(len(me["rooms"]) != 2)
