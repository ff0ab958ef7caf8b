"""After an old accounts.db is restored, `updates` never tells of an acknowledged edit, and no answer says `rebuilt`.

Bob's private room has a message from over a minute before Ada's node began. Ada joins after her node's backup, and loads the page. The room
moves, as Bob removes Cy. While her node is stopped and its files are restored, Bob edits that message. The node reads the room again,
the edit's topic before the message's. Ada polls only once all is read. Her pages have the new text, and `updates` never gives it.

--control only stops and starts the node.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from ..drivers.backups import back_up, confirm, restore
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    a, b = net.stores()[:2]
    bob, cy = User(a, "admin", a.token), User(b, "cy")
    room = bob.do("create", name="Garden", kind="private")["room"]
    link = bob.do("link", room=room)["link"]
    cy.do("join", link=link)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: bob.do("send", room=room, text="talk", key=str(number)), range(1100)))
    message = bob.do("send", room=room, text="We meet at six")["id"]
    time.sleep(65)

    relay = net.node("relay")
    assume(within(30, relay.ready), "the relay is not ready")
    ada = User(relay, "ada")
    ada.do("me")
    relay.stop()
    backup = back_up(relay, "backup")
    relay.start()
    ada.do("join", link=link)
    bob.do("remove", room=room, who=cy.do("me")["account"])
    time.sleep(2)
    assume(ada.texts(room, limit=100)[-1] == "We meet at six", "Ada lacks the message")
    cursor = ada.do("me")["cursor"]
    relay.stop()
    bob.do("edit", room=room, message=message, text="We meet at nine")
    if not CONTROL:
        restore(relay, backup)
    confirm(relay.start())
    ada.caught_up()
    assume(ada.texts(room, limit=100)[-1] == "We meet at nine", "her page lacks the edit")
    told, rebuilt = [], False
    for _ in range(20):
        answer = ada.do("updates", after=cursor)
        cursor, rebuilt = answer["cursor"], rebuilt or answer["rebuilt"]
        told += [it["text"] for it in answer["edited"] + answer["messages"] if it["id"] == message]
        time.sleep(0.5)
    finish(told or rebuilt, f"`updates` told of {told}; rebuilt: {rebuilt}")
