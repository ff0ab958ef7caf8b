"""After an old accounts.db is restored, `updates` skips acknowledged messages for good, and says nothing.

Ada joined a room after the backup. Until the node has read her account's backup from the network it does not know
that, answers her old cursor with no messages, and moves the cursor past those of the room. Another user of the node
is in the room, so it is not read again, and no answer says `rebuilt`. Links have a round trip of 100 ms.

--control polls only once `me` no longer says `catching_up`.
"""

import sys
import time

from operator_rooms import User, back_up, need, node, restore, stores, verdict
from ops import network, within

CONTROL, SLOW = "--control" in sys.argv, '[impairment]\nrtt = "100ms"'

with network() as net:
    a, b, c = stores(net, 3, everywhere=SLOW)
    home = node(net, "home", more=SLOW)
    need(within(40, home.ready), "the relay did not become ready")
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
    need(within(20, lambda: len(ada.texts(room)) == 10), "the node did not get the messages")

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
    need(len(ada.texts(room)) == 10, "the room did not come back")
    verdict(sent - got, f"updates skipped {len(sent - got)} of {len(sent)} acknowledged messages; rebuilt: {rebuilt}")
