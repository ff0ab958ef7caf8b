"""After an old data folder is restored, `updates` gives messages again in answers that do not say `rebuilt`.

Ada has had all of Bob's messages. Her node is restored from before them. Her first poll, before the node has read the room again,
says `rebuilt` and has no message. As rooms.md says, she takes a new cursor from `me`. All the messages then come once more, as news.
Links have a round trip of 200 ms.

--control only restarts the node.
"""

import shutil
import sys
import time

from operator_rooms import User, back_up, need, node, stores, verdict
from ops import network, say, within

SLOW = '[impairment]\nrtt = "200ms"'
with network() as net:
    a, _, _ = stores(net, everywhere=SLOW)
    relay = node(net, "relay", more=SLOW)
    need(within(30, relay.ready), "the relay is not ready")
    ada, bob = User(relay, "ada"), User(a, "bob")
    room = bob.do("create", name="Garden", kind="public")["room"]
    ada.do("join", link=bob.do("link", room=room)["link"])
    ada.texts(room)
    relay.stop()
    backup = back_up(relay, "backup", data=True)
    relay.start()
    cursor, news = ada.caught_up()["cursor"], []

    def follow(seconds):
        global cursor
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            answer = ada.do("updates", after=cursor)
            if answer["rebuilt"]:
                say(f"rebuilt, with {len(answer['messages'])} messages")
                cursor = ada.do("me")["cursor"]
            else:
                cursor = answer["cursor"]
                news.extend(it["id"] for it in answer["messages"])
            time.sleep(0.2)

    for number in range(10):
        bob.do("send", room=room, text=f"message {number}", key=str(number))
    follow(5)
    need(len(news) == 10, "Ada lacks messages before the restore")
    relay.stop()
    if "--control" not in sys.argv:
        shutil.rmtree(relay.data)
        shutil.copytree(backup / "data", relay.data)
    relay.start()
    follow(15)
    verdict(len(news) > 10, f"{len(news) - 10} of 10 messages came again with no `rebuilt`")
