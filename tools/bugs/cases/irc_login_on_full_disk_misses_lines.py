"""An IRC client that logs in while its node's disk is full is never sent the rooms' messages from then until room is freed.

It is told that its rooms are held up. Once they are back it gets later lines, but neither those that were sent while it was connected nor
a notice of them. A client that was logged in before the disk filled gets them all.

--control: it logs in before the disk fills.
"""

import errno
import time

from clients_net import Irc
from disks_net import SYNCS, WRITES, Disk
from founded import network
from harness import need, within
from leads_net import CONTROL, Person, finish, start
from room import enter

enter()
with network() as net:
    disk = Disk(net)
    *stores, relay = start(net, 3, 1, env=disk.env)
    ann, bob = Person(relay, "ann"), Person(stores[0], "bob")
    room = bob.room("Garden", ann)
    irc = Irc(relay.irc, ann.token) if CONTROL else None
    time.sleep(1)
    disk.fail(WRITES | SYNCS, relay.home, errno.ENOSPC)
    bob.do("send", room=room, text="before")
    need(within(10, lambda: ann.ask("me")[0] == 503), "set-up: rooms are still served")
    irc = irc or Irc(relay.irc, ann.token)
    for number in range(5):
        time.sleep(1)
        bob.do("send", room=room, text=f"during {number}")
    first = len(irc.lines)
    disk.mend()
    time.sleep(12)
    bob.do("send", room=room, text="after")
    said = lambda *verbs: [it.text for it in irc.lines[first:] if it.verb in verbs]
    need(within(15, lambda: "after" in said("PRIVMSG")), "set-up: the rooms did not come back")
    got, notices = sum(it.startswith("during") for it in said("PRIVMSG")), said("NOTICE", "WARN", "NOTE")
    finish(
        got == 5 or notices,
        f"{got} of 5 messages that were sent after the login came, with {len(notices)} notices since the disk had room",
    )
