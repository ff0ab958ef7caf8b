"""A direct room is whole, and `updates` misses nothing: "the other gets your messages once they accept".

Cy asks a bot on her own node for direct messages, and writes. Anything else then happens in one of the bot's rooms. The bot accepts. Its
`follow` never gives her first message, though `me` counts it as unread. No fault. With --control Cy is on another node, and it comes.
"""

import sys
import time

from clients_net import background, chat, python_client, shared_room
from harness import cluster, need, within
from talk import add_user

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, bot, cy = add_user(a, "ada"), add_user(b, "bot"), add_user(a if "--control" in sys.argv else b, "cy")
    lobby = shared_room(ada, bot)
    rooms, texts = python_client().Rooms(b.api, bot.token), []
    background(lambda stream: [texts.append(it.text) for update in stream for it in update.messages], rooms.follow())
    talk = chat(cy, "direct", who=rooms.me().account)["room"]
    chat(cy, "send", room=talk, text="first")
    chat(ada, "send", room=lobby, text="elsewhere")
    need(within(10, lambda: "elsewhere" in texts and rooms.me().invitations), "set-up: no request came")
    rooms.accept(rooms.me().invitations[0].id)
    chat(cy, "send", room=talk, text="second")
    need(within(10, lambda: "second" in texts), "set-up: the talk is not followed")
    time.sleep(6)
    unread = next(it.unread for it in rooms.me().rooms if it.id == talk)
    rooms.close()
    print(f"{unread} direct messages are unread; follow gave {texts}")
    sys.exit("first" not in texts)
