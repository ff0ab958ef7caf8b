"""`updates` misses nothing, a deletion holds in it, and IRC misses no message of a room.

A moderator removes Bob from a public room. The owner sends a message, deletes an earlier one, and removes the moderator with `undo`. Bob's
removal is void: he is back with his old time of joining, and his pages have the message as unread. His `follow` and his IRC client never
get the message or the deletion, nor `rebuilt` or a notice. No fault. With --control the moderator removes somebody else.
"""

import sys
import time

from clients_net import Irc, background, chat, python_client, shared_room
from harness import cluster, need
from talk import add_user

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, mal, cy, bob = add_user(a, "ada"), add_user(a, "mal"), add_user(a, "cy"), add_user(b, "bob")
    room, account = shared_room(ada, mal, cy, bob), lambda user: chat(user, "me")["account"]
    chat(ada, "set_role", room=room, who=account(mal), role="moderator")
    rooms, updates, irc = python_client().Rooms(b.api, bob.token), [], Irc(b.irc, bob.token)
    background(lambda stream: [updates.append(it) for it in stream], rooms.follow())
    secret = chat(ada, "send", room=room, text="secret")["id"]
    time.sleep(1)
    chat(mal, "remove", room=room, who=account(cy if "--control" in sys.argv else bob))
    time.sleep(1)
    chat(ada, "send", room=room, text="during")
    chat(ada, "delete", room=room, message=secret)
    time.sleep(1)
    chat(ada, "remove", room=room, who=account(mal), undo=True)
    time.sleep(2)
    chat(ada, "send", room=room, text="after")
    time.sleep(6)
    rooms.close()
    page = [it["text"] for it in chat(bob, "messages", room=room)["messages"]]
    need(page == ["during", "after"], f"set-up: Bob's page is {page}")
    texts, deleted = [it.text for update in updates for it in update.messages], any(it.deleted for it in updates)
    lines = [it.text for it in irc.lines if it.verb in ("PRIVMSG", "NOTICE")]
    print(f"page {page}; follow gave {texts}, the deletion: {deleted}; IRC gave {lines}")
    sys.exit(not ("during" in texts and deleted and any(it == "during" or "CHATHISTORY" in it for it in lines)))
