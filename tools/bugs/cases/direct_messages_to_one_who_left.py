"""Private messages to one who has left the direct room must not vanish in silence (irc.md, Rooms: the first sends a request).

Bob accepts Ada's request, and later leaves. Ada writes to his nick again from IRC. It is enough if Bob gets a request or the
message, or if Ada is refused or gets any notice. With `--control` Bob does not leave.
"""

import json
import sys
import time

from harness import cluster, need, within
from talk import Irc, add_user


def chat(user, call, **fields):
    return user.call("POST", f"/v1/chat/{call}", json.dumps(fields))


def do(user, call, **fields):
    status, answer = chat(user, call, **fields)
    need(status == 200, f"set-up: {call} got {status} {answer}")
    return answer


control = "--control" in sys.argv
with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bob = add_user(net.nodes[0], "ada"), add_user(net.nodes[1], "bob")
    account = do(bob, "me")["account"]
    room = do(ada, "direct", who=account)["room"]
    need(within(10, lambda: do(bob, "me")["invitations"]), "set-up: no request came")
    do(bob, "accept", invitation=do(bob, "me")["invitations"][0]["id"])
    time.sleep(2)
    irc = Irc(ada)
    time.sleep(2)
    irc.ask("LIST")
    if not control:
        do(bob, "leave", room=room)
    time.sleep(6)
    lines = irc.ask(f"PRIVMSG bob|{account[:8]} :are you there?")
    time.sleep(10)
    lines += irc.ask("LIST")
    me = do(bob, "me")
print(*lines, sep="\n")
told = [it for it in lines if " PRIVMSG " not in it and it.split()[1] not in ("321", "322", "323")]
got = len(me["invitations"]) + sum(it["unread"] for it in me["rooms"])
print(f"bob has {got} requests or messages, and ada got {len(told)} notices or refusals")
sys.exit(not got and not told)
