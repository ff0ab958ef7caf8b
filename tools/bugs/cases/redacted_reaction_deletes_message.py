"""Redacting a reaction's line in IRC must not delete the message that was reacted to (irc.md, Rooms).

A reaction comes as a line with a msgid of its own. The room's owner redacts that line, as one does to take a reaction away.
It may be refused, or remove the reaction. With `--control` she redacts a plain message of the one who reacted.
"""

import json
import re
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
    ada, bob, cy = (add_user(node, name) for node, name in zip(net.nodes, ("ada", "bob", "cy")))
    room = do(ada, "create", name="Garden")["room"]
    link = do(ada, "link", room=room)["link"]
    do(bob, "join", link=link), do(cy, "join", link=link)
    irc, lines = Irc(ada, "message-tags draft/message-redaction"), []

    def line_with(word):
        need(
            within(10, lambda: lines.extend(irc.ask("LIST")) or any(word in it for it in lines)),
            f"set-up: no line has {word}",
        )
        return next(it for it in lines if word in it)

    channel = line_with(" JOIN ").split()[-1].lstrip(":")
    minutes = do(bob, "send", room=room, text="minutes of the meeting")["id"]
    line_with("minutes")
    if control:
        do(cy, "send", room=room, text="reacted rudely")
    else:
        do(cy, "react", room=room, message=minutes, emoji="-1")
    msgid = re.search(r"msgid=([^; ]+)", line_with("reacted"))[1]
    print(f"REDACT of cy's line {msgid}:", irc.ask(f"REDACT {channel} {msgid}"))
    time.sleep(3)
    lost = sum(
        minutes not in [it["id"] for it in do(user, "messages", room=room)["messages"]] for user in (ada, bob, cy)
    )
print(f"bob's message is gone on {lost} of 3 nodes")
sys.exit(lost > 0)
