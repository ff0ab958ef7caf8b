"""`follow` gives updates "from this call on", repeats only after `rebuilt`, and old messages are no live lines in IRC.

Bob reads 20 messages of a room and 20 direct ones, marks all as read, and moves his account to a node that already serves rooms to
somebody. He calls `follow` once `import` has returned: all 40 come as news, with no `rebuilt`, so a bot obeys old commands again. His IRC
client there gets the direct ones as live lines. No fault. With --control he waits 5 s after the import before he follows and logs in.
"""

import sys
import time

from clients_net import Irc, background, chat, python_client, shared_room
from harness import cluster, need, within
from talk import add_user

control = "--control" in sys.argv
with cluster("--nodes 5 --stores 3 --rtt-ms 40 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, old, new = add_user(a, "ada"), add_user(a, "bob"), add_user(b, "bob")
    chat(add_user(b, "cy"), "me")
    room, talk = shared_room(ada, old), chat(ada, "direct", who=chat(old, "me")["account"])["room"]
    chat(old, "direct", who=chat(ada, "me")["account"])
    for place in (room, talk):
        last = [chat(ada, "send", room=place, text=f"old {n}") for n in range(20)][-1]
        chat(old, "mark_read", room=place, message=last["id"])
    time.sleep(20)
    rooms, updates, irc = python_client().Rooms(b.api, new.token), [], None if control else Irc(b.irc, new.token)
    need(within(10, lambda: not rooms.me().catching_up), "set-up: the new user is not ready")
    rooms.import_account(chat(old, "export")["account"])
    time.sleep(5 if control else 0)
    background(lambda stream: [updates.append(it) for it in stream], rooms.follow())
    irc = irc or Irc(b.irc, new.token)
    time.sleep(5)
    unread = sum(it.unread for it in rooms.me().rooms)
    rooms.close()
    news, lines = sum(len(it.messages) for it in updates), sum(it.verb == "PRIVMSG" for it in irc.lines)
    rebuilt = any(it.rebuilt for it in updates)
    print(f"{unread} are unread; follow gave {news} old messages (rebuilt: {rebuilt}), and IRC {lines} as live lines")
    sys.exit(bool(news and not rebuilt or lines))
