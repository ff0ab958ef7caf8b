"""After an old accounts.db is restored, `updates` never tells of an acknowledged edit, and no answer says `rebuilt`.

Bob's private room has a message from over a minute before Ada's node began. Ada joins after her node's backup, and loads the page. The room
moves, as Bob removes Cy. While her node is stopped and its files are restored, Bob edits that message. The node reads the room again,
the edit's topic before the message's. Ada polls only once all is read. Her pages have the new text, and `updates` never gives it.

--control only stops and starts the node.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from operator_rooms import User, back_up, confirm, need, node, restore, stores, verdict
from ops import network, within

with network() as net:
    a, b, _ = stores(net)
    bob, cy = User(a, "admin", a.token), User(b, "cy")
    room = bob.do("create", name="Garden", kind="private")["room"]
    link = bob.do("link", room=room)["link"]
    cy.do("join", link=link)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: bob.do("send", room=room, text="talk", key=str(number)), range(1100)))
    message = bob.do("send", room=room, text="We meet at six")["id"]
    time.sleep(65)

    relay = node(net, "relay")
    need(within(30, relay.ready), "the relay is not ready")
    ada = User(relay, "ada")
    ada.do("me")
    relay.stop()
    backup = back_up(relay, "backup")
    relay.start()
    ada.do("join", link=link)
    bob.do("remove", room=room, who=cy.do("me")["account"])
    time.sleep(2)
    need(ada.texts(room)[-1] == "We meet at six", "Ada lacks the message")
    cursor = ada.do("me")["cursor"]
    relay.stop()
    bob.do("edit", room=room, message=message, text="We meet at nine")
    if "--control" not in sys.argv:
        restore(relay, backup)
    confirm(relay.start())
    ada.caught_up()
    need(ada.texts(room)[-1] == "We meet at nine", "her page lacks the edit")
    told, rebuilt = [], False
    for _ in range(20):
        answer = ada.do("updates", after=cursor)
        cursor, rebuilt = answer["cursor"], rebuilt or answer["rebuilt"]
        told += [it["text"] for it in answer["edited"] + answer["messages"] if it["id"] == message]
        time.sleep(0.5)
    verdict(not told and not rebuilt, f"`updates` told of {told}; rebuilt: {rebuilt}")
