"""A room's `CHATHISTORY AFTER` misses nothing, and "a deleted one can still be named" (irc.md). A late message is unread.

Ada's send fails while her node is cut off. Bob sees Cy's spam in IRC, and logs off. Ada's retry is acknowledged seconds later, and is
placed a microsecond after the spam. The spam is deleted. Bob returns and asks for what came after the time of his last line: nothing.
With --mark nothing is deleted, and he sends `MARKREAD` with that time: Ada's message, which he was never shown, counts as read.
With --fast the spam comes from a clock that is a minute ahead.
With --control Ada's first try is the one after the partition.
"""

import json
import sys
import time

from ..drivers.clocks import Clock
from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader, Line
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.steps import CONTROL, need, within

is_fast = "--fast" in sys.argv and not CONTROL
with cluster(f"--nodes {5 + is_fast} --stores 3 --set ledger.allowances=false") as net:
    a, b, *_ = net.relays
    if is_fast:
        clock = Clock(net.folder)
        clock.set(60)
        net.relays[-1].restart(clock.env)
    ada, cy, bob = User(a, "ada", pace=PATIENT), User(net.relays[-1], "cy", pace=PATIENT), User(b, "bob", pace=PATIENT)
    room, irc = shared_room(ada, cy, bob), IrcReader(bob)
    message = {"room": room, "text": "@bob urgent", "key": "k"}

    def posts(lines: list[Line]) -> list[Line]:
        return [it for it in lines if it.verb == "PRIVMSG"]

    net.control("partition", a)
    time.sleep(1)
    if not CONTROL:
        need(ada.call("POST", "/v1/chat/send", json.dumps(message))[0] == 503, "set-up: the first try did not fail")
    spam = cy.do("send", room=room, text="spam")["id"]
    need(within(10, lambda: posts(irc.lines)), "set-up: no line came")
    [last] = posts(irc.lines)
    irc.close()
    net.control("heal")
    ada.do("send", **message)
    need(within(20, lambda: len(bob.do("messages", room=room)["messages"]) == 2), "set-up: the message did not come")
    place = f"{last.params[0]} timestamp={last.tags['time']}"
    if "--mark" in sys.argv:
        IrcReader(bob).ask(f"MARKREAD {place}")
        unread = bob.do("me")["rooms"][0]["unread"]
        print(f"{unread} unread, of 1 that Bob was never shown")
        sys.exit(unread != 1)
    cy.do("delete", room=room, message=spam)
    got = {
        way: [it.text for it in posts(IrcReader(bob).ask(f"CHATHISTORY {way} {place} 50"))]
        for way in ("AFTER", "LATEST")
    }
    print(f"Bob missed one message; history gave {got}")
    sys.exit(not all(got.values()))
