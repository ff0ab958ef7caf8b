"""A deletion must hold in IRC within 5 s (rooms.md, Promises), also for the text that an edit put there.

An edit comes as a new line with a msgid of its own. The client keeps each line until a REDACT names it, and the author
then deletes the message. With `--control` the text is in the message from the start, and there is no edit.
"""

import re
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bob = User(net.nodes[0], "ada", pace=ONCE), User(net.nodes[1], "bob", pace=ONCE)
    room = ada.do("create", name="Garden")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    irc = Irc(ada, "message-tags draft/message-redaction")
    lines = irc.heard

    def hear(word: str) -> None:
        need(within(10, lambda: any(word in it for it in irc.poll())), f"set-up: no line has {word}")

    hear(" JOIN ")
    message = bob.do("send", room=room, text="the door code is " + ("swordfish" if CONTROL else "on its way"))["id"]
    hear("door code")
    if not CONTROL:
        bob.do("edit", room=room, message=message, text="the door code is swordfish")
    hear("swordfish")
    bob.do("delete", room=room, message=message)
    time.sleep(6)
    hear(" REDACT ")
redacted = {word.lstrip(":") for it in lines if " REDACT " in it for word in it.split()}
kept = [it for it in lines if "swordfish" in it and re.findall(r"msgid=([^; ]+)", it)[0] not in redacted]
print(*kept, sep="\n")
print(f"{len(kept)} lines with the deleted text were never redacted")
sys.exit(len(kept) > 0)
