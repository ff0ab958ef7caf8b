"""After an old accounts.db is restored, `updates` skips acknowledged messages for good, and says nothing.

Ada joined a room after the backup. Until the node has read her account's backup from the network it does not know
that, answers her old cursor with no messages, and moves the cursor past those of the room. Another user of the node
is in the room, so it is not read again, and no answer says `rebuilt`. Links have a round trip of 100 ms.

--control polls only once `me` no longer says `catching_up`.
"""

import time

from ..drivers.backups import back_up, restore
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, within

SLOW = '[impairment]\nrtt = "100ms"'

with OperatedNetwork() as net:
    a, b, c = net.stores(3, everywhere=SLOW)
    home = net.node("home", more=SLOW)
    assume(within(40, home.ready), "the relay did not become ready")
    ada, eve, bob = User(home, "ada"), User(home, "eve"), User(b, "bob")
    ada.do("me")
    room = bob.do("create", name="Garden", kind="public")["room"]
    link = bob.do("link", room=room)["link"]
    eve.do("join", link=link)
    home.stop()
    copy = back_up(home, "backup")
    home.start()

    ada.do("join", link=link)
    cursor = ada.do("me")["cursor"]
    sent = {bob.do("send", room=room, text=f"hello {n}")["id"] for n in range(10)}
    assume(within(20, lambda: len(ada.texts(room, limit=100)) == 10), "the node did not get the messages")

    home.stop()
    restore(home, copy)
    home.start()
    if CONTROL:
        ada.caught_up()
    got, rebuilt, deadline = set(), False, time.monotonic() + 15
    while time.monotonic() < deadline:
        status, updates = ada.ask("updates", after=cursor)
        if status == 200:
            got |= {it["id"] for it in updates["messages"]}
            cursor, rebuilt = updates["cursor"], rebuilt or updates["rebuilt"]
        time.sleep(0.1)
    assume(len(ada.texts(room, limit=100)) == 10, "the room did not come back")
    finish(
        not sent - got, f"updates skipped {len(sent - got)} of {len(sent)} acknowledged messages; rebuilt: {rebuilt}"
    )
