"""On an old data folder, a node shows a revoked node's messages in its rooms again, for good.

An operator is revoked, which hides its node's messages in the room on every node. A member's node then starts on a copy of its
data folder from before, as operating.md allows. It knows of the revocation, from `known-stores`, and yet pages and search show them.

--restart needs no backup: the node is stopped and started just after `revoke` has been confirmed through it.
--control starts it on an empty data folder.
"""

import shutil
import sys
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

RESTART = "--restart" in sys.argv

with OperatedNetwork() as net:
    a, b, c = net.stores()
    home, spammer = net.node("home"), net.node("spammer")
    assume(net.all_ready(), "the relays did not become ready")
    ada, bob, eve = User(home, "ada"), User(b, "bob"), User(spammer, "eve")
    room = ada.do("create", name="Garden", kind="public")["room"]
    link = ada.do("link", room=room)["link"]
    bob.do("join", link=link)
    eve.do("join", link=link)
    for n in range(5):
        eve.do("send", room=room, text=f"spam {n}")
    assume(within(20, lambda: len(ada.texts(room, limit=100)) == 5), "the messages did not come")
    home.stop()
    copy = shutil.copytree(home.data, net.folder / "old-data")
    assume(within(40, home.start().ready), "the node did not come back")

    ada.caught_up()
    assume(home.cli("revoke", "spammer", "--from", "founder.json").returncode == 0, "revoke failed")
    if not RESTART:
        assume(
            within(30, lambda: not ada.texts(room, limit=100) and not bob.texts(room, limit=100)),
            "the revocation did not hide the messages",
        )
        time.sleep(2)
    home.stop()
    spammer.stop()
    if CONTROL or not RESTART:
        shutil.rmtree(home.data)
    if not CONTROL and not RESTART:
        shutil.copytree(copy, home.data)
    assume(within(40, home.start().ready), "the restored node did not become ready")
    bob.do("send", room=room, text="hello")
    time.sleep(20)
    shown = [it for it in ada.texts(room, limit=100) if "spam" in it]
    say("the other node shows", bob.texts(room, limit=100), "and this one", ada.texts(room, limit=100))
    finish(
        not shown,
        f"20 s after the start, a page has {len(shown)} of the revoked node's 5 messages, and a search {len(ada.do('search', text='spam')['messages'])}",
    )
