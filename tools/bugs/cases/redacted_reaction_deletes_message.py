"""Redacting a reaction's line in IRC must not delete the message that was reacted to (irc.md, Rooms).

A reaction comes as a line with a msgid of its own. The room's owner redacts that line, as one does to take a reaction away.
It may be refused, or remove the reaction. With `--control` she redacts a plain message of the one who reacted.
"""

import re
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import ONCE, User
from ..drivers.steps import CONTROL, need, within

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    ada, bob, cy = (User(node, name, pace=ONCE) for node, name in zip(net.nodes, ("ada", "bob", "cy")))
    room = ada.do("create", name="Garden")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    cy.do("join", link=link)
    irc = Irc(ada, "message-tags draft/message-redaction")
    lines = irc.heard

    def line_with(word: str) -> str:
        need(within(10, lambda: any(word in it for it in irc.poll())), f"set-up: no line has {word}")
        return next(it for it in lines if word in it)

    channel = line_with(" JOIN ").split()[-1].lstrip(":")
    minutes = bob.do("send", room=room, text="minutes of the meeting")["id"]
    line_with("minutes")
    if CONTROL:
        cy.do("send", room=room, text="reacted rudely")
    else:
        cy.do("react", room=room, message=minutes, emoji="-1")
    msgid = re.findall(r"msgid=([^; ]+)", line_with("reacted"))[0]
    print(f"REDACT of cy's line {msgid}:", irc.ask(f"REDACT {channel} {msgid}"))
    time.sleep(3)
    lost = sum(
        minutes not in [it["id"] for it in user.do("messages", room=room)["messages"]] for user in (ada, bob, cy)
    )
print(f"bob's message is gone on {lost} of 3 nodes")
sys.exit(lost > 0)
