"""One who has moved to another node and then leaves a public room must stay out of it (rooms.md, Accounts).

Her old node runs on, and nobody uses it. The retention is 20 s here, and the owner watches `members` for four of them.
With `--control` she leaves without having moved.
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
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false --set store.retention=20s") as net:
    ada, dee = add_user(net.nodes[0], "ada"), add_user(net.nodes[1], "dee")
    room, account = do(ada, "create", name="Square", kind="public")["room"], do(dee, "me")["account"]
    do(dee, "join", link=do(ada, "link", room=room)["link"])
    if not control:
        export, dee = do(dee, "export")["account"], add_user(net.nodes[2], "dee")
        do(dee, "import", account=export, keep=True)
        need(within(20, lambda: chat(dee, "messages", room=room)[0] == 200), "set-up: the move did not end")
    do(dee, "rename", name="Dee Renamed"), do(dee, "leave", room=room)

    def listed():
        time.sleep(0.4)
        return [it["name"] for it in do(ada, "members", room=room)["members"] if it["account"] == account]

    need(within(10, lambda: not listed()), "set-up: she was never seen to leave")
    left = time.monotonic()
    is_back = within(80, listed)
    figure = f"is a member again as {listed()}" if is_back else "is still out"
    print("her own list has", len(do(dee, "me")["rooms"]), "rooms")
    figure = f"{time.monotonic() - left:.0f} s after leaving she {figure}"
print(figure)
sys.exit(is_back)
