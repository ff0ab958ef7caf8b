"""An IRC client that logs in while its node's disk is full is never sent the rooms' messages from then until room is freed.

It is told that its rooms are held up. Once they are back it gets later lines, but neither those that were sent while it was connected nor
a notice of them. A client that was logged in before the disk filled gets them all.

--control: it logs in before the disk fills.
"""

import errno
import time

from ..drivers.disks import SYNCS, WRITES, Disk
from ..drivers.irc import IrcReader
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, need_own_namespaces, within

need_own_namespaces()
with Network() as net:
    disk = Disk(net)
    *stores, relay = net.start(3, 1, env=disk.env)
    ann, bob = Person(relay, "ann"), Person(stores[0], "bob")
    room = bob.room("Garden", ann)
    irc = IrcReader(ann) if CONTROL else None
    time.sleep(1)
    disk.fail(WRITES | SYNCS, relay.home, errno.ENOSPC)
    bob.do("send", room=room, text="before")
    need(within(10, lambda: ann.ask("me")[0] == 503), "set-up: rooms are still served")
    irc = irc or IrcReader(ann)
    for number in range(5):
        time.sleep(1)
        bob.do("send", room=room, text=f"during {number}")
    first = len(irc.lines)
    disk.mend()
    time.sleep(12)
    bob.do("send", room=room, text="after")

    def said(*verbs: str) -> list[str]:
        assert irc
        return [it.text for it in irc.lines[first:] if it.verb in verbs]

    need(within(15, lambda: "after" in said("PRIVMSG")), "set-up: the rooms did not come back")
    got, notices = sum(it.startswith("during") for it in said("PRIVMSG")), said("NOTICE", "WARN", "NOTE")
    finish(
        got == 5 or notices,
        f"{got} of 5 messages that were sent after the login came, with {len(notices)} notices since the disk had room",
    )
