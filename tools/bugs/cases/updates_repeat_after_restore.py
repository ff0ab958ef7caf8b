"""After an old data folder is restored, `updates` gives messages again in answers that do not say `rebuilt`.

Ada has had all of Bob's messages. Her node is restored from before them. Her first poll, before the node has read the room again,
says `rebuilt` and has no message. As rooms.md says, she takes a new cursor from `me`. All the messages then come once more, as news.
Links have a round trip of 200 ms.

--control only restarts the node.
"""

import shutil
import time

from ..drivers.backups import back_up
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

SLOW = '[impairment]\nrtt = "200ms"'
with OperatedNetwork() as net:
    a, _, _ = net.stores(everywhere=SLOW)
    relay = net.node("relay", more=SLOW)
    assume(within(30, relay.ready), "the relay is not ready")
    ada, bob = User(relay, "ada"), User(a, "bob")
    room = bob.do("create", name="Garden", kind="public")["room"]
    ada.do("join", link=bob.do("link", room=room)["link"])
    ada.texts(room, limit=100)
    relay.stop()
    backup = back_up(relay, "backup", data=True)
    relay.start()
    cursor = ada.caught_up()["cursor"]
    news: list[str] = []

    def follow(seconds: float) -> None:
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
    assume(len(news) == 10, "Ada lacks messages before the restore")
    relay.stop()
    if not CONTROL:
        shutil.rmtree(relay.data)
        shutil.copytree(backup / "data", relay.data)
    relay.start()
    follow(15)
    finish(len(news) <= 10, f"{len(news) - 10} of 10 messages came again with no `rebuilt`")
