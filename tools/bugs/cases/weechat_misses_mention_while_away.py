"""A mention that comes while a real WeeChat reconnects must be shown, or announced as unread private messages are.

Its line is cut for 3 s. It is enough if the text comes, or a notice that names the room's history. With `--control` the message is
a private one. Needs `weechat-headless`.
"""

import sys
import time
from urllib.parse import urlsplit

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person, User
from ..drivers.proxies import FrontProxy
from ..drivers.steps import CONTROL, need, within
from ..drivers.weechat import WeeChat

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    user = User(net.nodes[0], "ada")
    ada, bob = Person(net.nodes[0], token=user.token), Person(net.nodes[1], "bob", rate=UNLIMITED)
    room, direct = bob.do("create", name="Garden")["room"], bob.do("direct", who=ada.id)["room"]
    ada.do("join", link=bob.do("link", room=room)["link"])
    ada.accept(direct)
    line = FrontProxy(f"http://{user.irc}")
    user.irc = urlsplit(line.api).netloc
    with WeeChat(user, "ada") as client:
        need(within(20, lambda: "has joined" in client.log("garden")), "set-up: WeeChat did not join")
        line.cut(0)
        bob.do("send", room=direct if CONTROL else room, text="@ada the gate is open")
        time.sleep(3)
        line.mend()
        need(within(30, lambda: client.log("garden").count("has joined") == 2), "set-up: WeeChat did not return")

        def signs() -> list[str]:
            return [
                it
                for it in client.log("irc").splitlines()
                if "the gate" in it or "CHATHISTORY LATEST" in it and "#channel" not in it
            ]

        within(10, signs)
        shown = signs()
    unread = sum(it["unread"] for it in ada.do("me")["rooms"])
print(f"the node counts {unread} unread, and WeeChat has {len(shown)} lines that tell of it")
sys.exit(not shown)
