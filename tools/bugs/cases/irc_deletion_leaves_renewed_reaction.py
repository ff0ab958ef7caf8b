"""A deletion brings a `REDACT` for every line of the reactions that quote the message.

Cy takes her reaction back and gives it again while Ada's node is cut off. Ada's IRC client gets a line for it, which quotes the
message. Bob deletes that, and no `REDACT` names the line. With --control the node is not cut off.
"""

import re
import time

from founded import network
from harness import need, within
from leads_net import CONTROL, Person, cut, finish, heal, start
from talk import Irc

with network() as net:
    *_, here, there = start(net, 3, 2)
    ada, bob, cy = Person(here, "ada"), Person(there, "bob"), Person(there, "cy")
    room = ada.room("Garden", bob, cy)
    irc, lines = Irc(ada, "message-tags batch draft/message-redaction"), []

    def hear(word, count=1):
        heard = lambda: lines.extend(irc.ask("LIST")) or sum(word in it for it in lines) >= count
        need(within(30, heard), f"set-up: too few lines have {word}")

    hear(" JOIN ")
    message = bob.do("send", room=room, text="the door code is swordfish")["id"]
    cy.do("react", room=room, message=message, emoji="heart")
    hear("reacted")
    if not CONTROL:
        cut(net, [here])
    for call in ("unreact", "react"):
        time.sleep(1)
        cy.do(call, room=room, message=message, emoji="heart")
    heal(net)
    hear("reacted", 2)
    bob.do("delete", room=room, message=message)
    time.sleep(6)
    hear(" REDACT ")
    print(*(it for it in lines if " PRIVMSG " in it or " REDACT " in it), sep="\n")
    redacted = {word.lstrip(":") for it in lines if " REDACT " in it for word in it.split()}
    kept = [it for it in lines if "swordfish" in it and not redacted & set(re.findall(r"msgid=([^; ]+)", it))]
    finish(not kept, f"{len(kept)} lines that quote the deleted message were never redacted")
