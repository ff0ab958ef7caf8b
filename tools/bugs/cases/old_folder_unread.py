"""After a node's data folder is swapped for an old copy, all that was read since that copy is unread again.

operating.md says that the data folder may be empty or old, and rooms.md that only the last minute's read marks are lost.
Here the mark is 70 s old and safe in accounts.db, and the node is stopped cleanly. It still shows the same `read`
position, but puts each message that it reads again above that mark.

--control: the data folder is emptied, which loses more, and nothing is unread.
"""

import shutil
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import LEISURELY, Person
from ..drivers.steps import CONTROL, need, within

with Network() as net:
    *stores, home = net.start(4, 1, irc=False)
    ada, bob = Person(stores[0], "ada", pace=LEISURELY), Person(home, "bob", pace=LEISURELY)
    room = ada.room("garden", bob)
    ada.do("send", room=room, text="before the backup")
    time.sleep(1)
    home.stop()
    shutil.copytree(home.data, home.home / "backup")
    home.start()
    ready(home)

    for n in range(60):
        ada.do("send", room=room, text=f"@bob news {n}")
    need(within(10, lambda: len(bob.ids(room)) == 61), "set-up: Bob did not get the messages")
    need(bob.do("mark_read", room=room)["unread"] == 0, "set-up: marking left some unread")
    time.sleep(70)

    home.stop()
    shutil.rmtree(home.data)
    if not CONTROL:
        shutil.copytree(home.home / "backup", home.data)
    home.start()
    ready(home)
    need(within(20, lambda: len(bob.ids(room)) == 61), "set-up: the room was not read again")
    time.sleep(10)
    counts = bob.counts(room)
    figure = f"of 60 messages that Bob had read 70 s before, {counts['unread']} are unread, with {counts['mentions']} mentions"
    need(counts["unread"] == 0, figure)
    print(figure)
