"""An imported message of a private room never reaches members' running nodes, if somebody was removed from the room meanwhile.

Ada sends a message while Bob's node is off. Only stopped stores' folders keep it (here, every store's data folder is put aside).
Bob's node returns, and Ada removes Cy, which moves the room to a new topic. Over a minute later the folder is imported. Bob's whole pages
go on lacking the message, while Ada's have it, until his node is restarted.

--updates looks for it in `updates`, and reads no page. --control removes nobody.
"""

import shutil
import sys
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    keepers, one, two = net.stores(), net.node("one"), net.node("two")
    assume(net.all_ready(), "the relays are not ready")
    ada, bob, cy = User(one, "ada"), User(two, "bob"), User(one, "cy")
    room = ada.do("create", name="Garden", kind="private")["room"]
    link = ada.do("link", room=room)["link"]
    for member in (bob, cy):
        member.do("join", link=link)
    two.stop()
    ada.do("send", room=room, text="apart")
    for it in keepers:
        it.stop()
    folders = [shutil.move(it.data, net.folder / f"old-{it}") for it in keepers]
    for it in keepers:
        it.start()
    assume(net.all_ready() and within(30, two.start().ready), "the nodes did not come back")
    if not CONTROL:
        ada.do("remove", room=room, who=cy.do("me")["account"])
    ada.do("send", room=room, text="later")
    time.sleep(66)
    assume(bob.texts(room, limit=100) == ["later"], "Bob's page is not as expected before the import")

    cursor = bob.do("me")["cursor"]
    done = keepers[0].cli("import", folders[1])
    assume(done.returncode == 0, done.stderr)
    say(done.stdout.strip())
    if "--updates" in sys.argv:
        is_given = within(30, lambda: bob.do("updates", after=cursor)["messages"], 1)
        finish(is_given, f"updates gave {int(is_given)} of 1 imported messages")
    has_it = within(30, lambda: "apart" in bob.texts(room, limit=100), 1)
    finish(
        has_it, f"after the import Ada's page has {ada.texts(room, limit=100)}, and Bob's {bob.texts(room, limit=100)}"
    )
