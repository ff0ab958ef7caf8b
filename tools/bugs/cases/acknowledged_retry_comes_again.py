"""A message whose retry was acknowledged is given as new, 6 s later, to streams that began after it, and again to cursors.

Three stores and two relays. A store is killed, so a publish fails, and is started again. Its retry is acknowledged, and so is the
sender's next message. Two seconds later a reader on the other relay reads a page, which has both, and opens a stream. The sender publishes a third.
The stream must give only the third. It gives the third, and then the first.

--control: the first try does not fail, and is repeated all the same.
"""

import time

from ..drivers.api import Answer, Json
from ..drivers.network import Network
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    *stores, sender, reader = net.start(3, 2)
    need(sender.publish("general", "earlier")[0] == 201, "set-up: no publish")

    def first() -> Answer:
        return sender.publish("general", "first", key="one")

    if not CONTROL:
        stores[2].kill()
        time.sleep(3)
    code, answer = first()
    need(CONTROL or code == 503 and "not sent" not in str(answer), f"set-up: the first try got {code} {answer}")
    if not CONTROL:
        stores[2].start()
    need(within(20, lambda: first()[0] in (200, 201)), "set-up: the retry was not acknowledged")
    need(sender.publish("general", "second")[0] == 201, "set-up: no publish")
    time.sleep(2)

    def texts(messages: list[Json]) -> list[str]:
        return [it["text"] for it in messages if "text" in it]

    page = reader.page("general")[1]
    need(texts(page["messages"]) == ["earlier", "first", "second"], f"set-up: {page}")
    heard = reader.listen("general")
    need(sender.publish("general", "third")[0] == 201, "set-up: no publish")
    time.sleep(10)
    after = texts(reader.page("general", after=page["newer"])[1]["messages"])
    finish(texts(heard) == ["third"], f"the new stream gave {texts(heard)}, and the cursor {after}")
