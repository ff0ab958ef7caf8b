"""One message with an early time that comes during a node's first read of a room makes the history after that time unread, and it notifies.

Sam's node is cut off, so his send fails. Ada then mentions Bob ten times. Bob joins, and his node is killed before it has read the room.
Sam retries with the same key, so his message has the time of its first try. Bob's node comes back. All clocks are right.

With --control, Sam's second try has another key.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need, within
from ..drivers.webhooks import collect_texts

hook, hooks = collect_texts()

with cluster('--nodes 6 --stores 3 --set api.notifications.allowed_networks=["127.0.0.1/32"]') as net:
    here, there, remote = net.relays
    ada, bob, sam = Bot(here, "ada", rate=100_000), Bot(there, "bob"), Bot(remote, "sam")
    bob.do("add_webhook", url=hook)
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    sam.do("join", link=link)
    each(lambda _: ada.do("send", room=room, text="x" * 200), range(3000))
    sam.texts(room)
    blocked = remote.config.with_name("blocked")
    blocked.write_text("".join(f"{it.address}\n" for it in net.nodes if it is not remote))
    time.sleep(1.5)
    need(sam.ask("send", room=room, text="hello", key="a")[0] == 503, "set-up: the first try did not fail")
    for _ in range(10):
        ada.do("send", room=room, text="@bob old")
    time.sleep(10)
    bob.do("join", link=link)
    there.kill()
    blocked.unlink()
    sam.do("send", room=room, text="hello", key="b" if CONTROL else "a")
    there.start()
    bob.texts(room)
    ada.do("send", room=room, text="@bob new")
    need(within(30, lambda: "@bob new" in hooks), "set-up: nothing notifies")
    unread, notified = bob.do("me")["rooms"][0]["mentions"] - 1, hooks.count("@bob old")
print(f"of 10 mentions from before the join, {unread} are unread and {notified} have notified")
sys.exit(bool(unread or notified))
