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

from clients_net import Irc, chat, shared_room
from harness import cluster, need, within
from suspects_drivers import Clock, restart
from talk import add_user

is_fast = "--fast" in sys.argv and "--control" not in sys.argv
with cluster(f"--nodes {5 + is_fast} --stores 3 --set ledger.allowances=false") as net:
    a, b, *_ = net.relays
    if is_fast:
        clock = Clock(net.folder)
        clock.set(60)
        restart(net.relays[-1], clock.env)
    ada, cy, bob = add_user(a, "ada"), add_user(net.relays[-1], "cy"), add_user(b, "bob")
    room, irc = shared_room(ada, cy, bob), Irc(b.irc, bob.token)
    posts, message = (
        lambda lines: [it for it in lines if it.verb == "PRIVMSG"],
        {"room": room, "text": "@bob urgent", "key": "k"},
    )
    net.control("partition", a)
    time.sleep(1)
    if "--control" not in sys.argv:
        need(ada.call("POST", "/v1/chat/send", json.dumps(message))[0] == 503, "set-up: the first try did not fail")
    spam = chat(cy, "send", room=room, text="spam")["id"]
    need(within(10, lambda: posts(irc.lines)), "set-up: no line came")
    [last] = posts(irc.lines)
    irc.close()
    net.control("heal")
    chat(ada, "send", **message)
    need(within(20, lambda: len(chat(bob, "messages", room=room)["messages"]) == 2), "set-up: the message did not come")
    place = f"{last.params[0]} timestamp={last.tags['time']}"
    if "--mark" in sys.argv:
        Irc(b.irc, bob.token).ask(f"MARKREAD {place}")
        unread = chat(bob, "me")["rooms"][0]["unread"]
        print(f"{unread} unread, of 1 that Bob was never shown")
        sys.exit(unread != 1)
    chat(cy, "delete", room=room, message=spam)
    got = {
        way: [it.text for it in posts(Irc(b.irc, bob.token).ask(f"CHATHISTORY {way} {place} 50"))]
        for way in ("AFTER", "LATEST")
    }
    print(f"Bob missed one message; history gave {got}")
    sys.exit(not all(got.values()))
