"""After a node's data folder is swapped for an old copy, all that was read since that copy is unread again.

operating.md says that the data folder may be empty or old, and rooms.md that only the last minute's read marks are lost.
Here the mark is 70 s old and safe in accounts.db, and the node is stopped cleanly. It still shows the same `read`
position, but puts each message that it reads again above that mark.

--control: the data folder is emptied, which loses more, and nothing is unread.
"""

import shutil
import sys
import time

from founded import network, ready
from harness import need, within
from record_rooms import Person, start, stop

with network() as net:
    *stores, home = start(net, 4, 1)
    ada, bob = Person(stores[0], "ada"), Person(home, "bob")
    room = ada.room("garden", bob)
    ada.do("send", room=room, text="before the backup")
    time.sleep(1)
    stop(home)
    shutil.copytree(home.data, home.home / "backup")
    home.start()
    ready(home)

    for n in range(60):
        ada.do("send", room=room, text=f"@bob news {n}")
    need(within(10, lambda: len(bob.ids(room)) == 61), "set-up: Bob did not get the messages")
    need(bob.do("mark_read", room=room)["unread"] == 0, "set-up: marking left some unread")
    time.sleep(70)

    stop(home)
    shutil.rmtree(home.data)
    if "--control" not in sys.argv:
        shutil.copytree(home.home / "backup", home.data)
    home.start()
    ready(home)
    need(within(20, lambda: len(bob.ids(room)) == 61), "set-up: the room was not read again")
    time.sleep(10)
    counts = bob.counts(room)
    figure = f"of 60 messages that Bob had read 70 s before, {counts['unread']} are unread, with {counts['mentions']} mentions"
    need(counts["unread"] == 0, figure)
    print(figure)
