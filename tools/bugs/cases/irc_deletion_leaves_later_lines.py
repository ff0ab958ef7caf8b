"""IRC's `REDACT` takes only the first line of a deleted message. The others have no msgid, and nothing tells of them.

The client keeps each line until a REDACT names it.
--quoted: a reply quotes the message. --edited: its edits have 2,200 lines. --control: the message has one line.
"""

import re
import sys

from ..drivers.irc import Irc
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    a, b, _ = net.start(3)
    ada, bob = Person(a, "ada"), Person(b, "bob")
    room = ada.room("Garden", bob)
    irc = Irc(ada, "message-tags batch draft/message-redaction")
    lines = irc.heard

    def hear(word: str) -> None:
        need(within(10, lambda: any(word in it for it in irc.poll())), f"set-up: no line has {word}")

    hear(" JOIN ")
    message = bob.do("send", room=room, text="the door code is" + (" " if CONTROL else "\n") + "swordfish")["id"]
    hear("swordfish")
    if "--quoted" in sys.argv:
        bob.do("send", room=room, text="noted", reply_to=message)
        hear("noted")
    for turn in range(220 if "--edited" in sys.argv else 0):
        bob.do("edit", room=room, message=message, text="\n".join([f"swordfish {turn}"] * 10))
        hear(f"swordfish {turn}")
    bob.do("delete", room=room, message=message)
    # It reads meanwhile. With a full socket the node holds the last lines back, and may answer a PING before them.
    within(6, lambda: lines.extend(irc.ask("LIST")))
    hear(" REDACT ")
    print(*(it for it in lines if " PRIVMSG " in it or " REDACT " in it or " BATCH " in it), sep="\n")
    redacted = {word.lstrip(":") for it in lines if " REDACT " in it for word in it.split()}
    kept = [it for it in lines if "swordfish" in it and not redacted & set(re.findall(r"msgid=([^; ]+)", it))]
    finish(not kept, f"{len(kept)} lines of the deleted message were never redacted")
