"""A direct room is whole, and `updates` misses nothing: "the other gets your messages once they accept".

Cy asks a bot on her own node for direct messages, and writes. Anything else then happens in one of the bot's rooms. The bot accepts. Its
`follow` never gives her first message, though `me` counts it as unread. No fault. With --control Cy is on another node, and it comes.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, background, collect, need, within

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, bot, cy = (
        User(a, "ada", pace=PATIENT),
        User(b, "bot", pace=PATIENT),
        User(a if CONTROL else b, "cy", pace=PATIENT),
    )
    lobby = shared_room(ada, bot)
    rooms = python_client().Rooms(b.api, bot.token)
    texts: list[str] = []
    background(collect, texts, (it.text for update in rooms.follow() for it in update.messages))
    talk = cy.do("direct", who=rooms.me().account)["room"]
    cy.do("send", room=talk, text="first")
    ada.do("send", room=lobby, text="elsewhere")
    need(within(10, lambda: "elsewhere" in texts and rooms.me().invitations), "set-up: no request came")
    rooms.accept(rooms.me().invitations[0].id)
    cy.do("send", room=talk, text="second")
    need(within(10, lambda: "second" in texts), "set-up: the talk is not followed")
    time.sleep(6)
    unread = next(it.unread for it in rooms.me().rooms if it.id == talk)
    rooms.close()
    print(f"{unread} direct messages are unread; follow gave {texts}")
    sys.exit("first" not in texts)
