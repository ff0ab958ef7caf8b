"""Over IRC a direct room's history is whole, and "a room also answers to its earlier names" (irc.md, Rooms).

Bob talks with Ada, who is on another node. While he is away she writes, and changes her name. He comes back, and his client asks for what
came after its last line, in the window that it has. The node says "You are in no such room", though a PRIVMSG to that nick still
reaches her. No fault. With --control she keeps her name.
"""

import time

from ..drivers.irc import IrcReader
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    a, b, _ = net.start(3)
    ada, bob = Person(a, "ada"), Person(b, "bob")
    room = ada.do("direct", who=bob.id)["room"]
    bob.do("accept", invitation=bob.invitation(room))
    irc = IrcReader(bob)
    time.sleep(1)
    ada.do("send", room=room, text="first")
    need(within(10, lambda: any(it.text == "first" for it in irc.lines)), "set-up: no live line")
    first = next(it for it in irc.lines if it.text == "first")
    irc.close()
    ada.do("send", room=room, text="second")
    if not CONTROL:
        ada.do("rename", name="Ada Lovelace")
    time.sleep(3)
    irc = IrcReader(bob)
    time.sleep(1)
    answer = irc.ask(f"CHATHISTORY AFTER {first.nick} msgid={first.tags['msgid']} 50")
    print(*answer, sep="\n")
    count = sum(it.text == "second" for it in answer)
    finish(count == 1, f"history under the nick that the client was shown has {count} of 1 missed messages")
