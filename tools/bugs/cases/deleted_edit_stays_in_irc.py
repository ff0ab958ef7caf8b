"""A deletion must hold in IRC within 5 s (rooms.md, Promises), also for the text that an edit put there.

An edit comes as a new line with a msgid of its own. The client keeps each line until a REDACT names it, and the author
then deletes the message. With `--control` the text is in the message from the start, and there is no edit.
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
    ada, bob = add_user(net.nodes[0], "ada"), add_user(net.nodes[1], "bob")
    room = do(ada, "create", name="Garden")["room"]
    do(bob, "join", link=do(ada, "link", room=room)["link"])
    irc, lines = Irc(ada, "message-tags draft/message-redaction"), []

    def hear(word):
        need(
            within(10, lambda: lines.extend(irc.ask("LIST")) or any(word in it for it in lines)),
            f"set-up: no line has {word}",
        )

    hear(" JOIN ")
    message = do(bob, "send", room=room, text="the door code is " + ("swordfish" if control else "on its way"))["id"]
    hear("door code")
    if not control:
        do(bob, "edit", room=room, message=message, text="the door code is swordfish")
    hear("swordfish")
    do(bob, "delete", room=room, message=message)
    time.sleep(6)
    hear(" REDACT ")
redacted = {word.lstrip(":") for it in lines if " REDACT " in it for word in it.split()}
kept = [it for it in lines if "swordfish" in it and re.search(r"msgid=([^; ]+)", it)[1] not in redacted]
print(*kept, sep="\n")
print(f"{len(kept)} lines with the deleted text were never redacted")
sys.exit(len(kept) > 0)
