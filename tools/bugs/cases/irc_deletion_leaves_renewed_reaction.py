"""A deletion brings a `REDACT` for every line of the reactions that quote the message.

Cy takes her reaction back and gives it again while Ada's node is cut off. Ada's IRC client gets a line for it, which quotes the
message. Bob deletes that, and no `REDACT` names the line. With --control the node is not cut off.
"""

import re
import time

from ..drivers.irc import Irc
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    *_, here, there = net.start(3, 2)
    ada, bob, cy = Person(here, "ada"), Person(there, "bob"), Person(there, "cy")
    room = ada.room("Garden", bob, cy)
    irc = Irc(ada, "message-tags batch draft/message-redaction")
    lines = irc.heard

    def hear(word: str, count: int = 1) -> None:
        def heard() -> bool:
            return sum(word in it for it in irc.poll()) >= count

        need(within(30, heard), f"set-up: too few lines have {word}")

    hear(" JOIN ")
    message = bob.do("send", room=room, text="the door code is swordfish")["id"]
    cy.do("react", room=room, message=message, emoji="heart")
    hear("reacted")
    if not CONTROL:
        net.cut([here])
    for call in ("unreact", "react"):
        time.sleep(1)
        cy.do(call, room=room, message=message, emoji="heart")
    net.heal()
    hear("reacted", 2)
    bob.do("delete", room=room, message=message)
    time.sleep(6)
    hear(" REDACT ")
    print(*(it for it in lines if " PRIVMSG " in it or " REDACT " in it), sep="\n")
    redacted = {word.lstrip(":") for it in lines if " REDACT " in it for word in it.split()}
    kept = [it for it in lines if "swordfish" in it and not redacted & set(re.findall(r"msgid=([^; ]+)", it))]
    finish(not kept, f"{len(kept)} lines that quote the deleted message were never redacted")
