"""Old messages do not come as live lines, as when you join (irc.md, Rooms).

The clock of Bob's node is 30 s slow. Ada writes in a room, and he then joins it. His IRC client gets her message as a
live line, which highlights him, though the node counts it as read and notifies nobody.
With --control the clock is right.
"""

from ..drivers.clocks import Clock
from ..drivers.irc import IrcReader
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    store, *_ = net.start(3)
    clock = Clock(net.folder)
    clock.set(0 if CONTROL else -30)
    ready(relay := net.launch("relay", env=clock.env))
    ada, bob = Person(store, "ada"), Person(relay, "bob")
    irc, room = IrcReader(bob), ada.room("Garden", kind="public")
    for number in range(5):
        ada.do("send", room=room, text=f"old {number}")
    bob.do("join", link=ada.do("link", room=room)["link"])
    ada.do("send", room=room, text="new")
    assume(within(20, lambda: any(it.text == "new" for it in irc.lines)), "the new message did not come")
    old = sum(it.verb == "PRIVMSG" and it.text.startswith("old") for it in irc.lines)
finish(old == 0, f"{old} of 5 messages from before the join came as live lines")
