"""If too few stores answer, `CHATHISTORY` gives what there is, after a warning; in rooms "as above" (irc.md).

Bob's node has all of a room's messages, and two of five stores die. `CHATHISTORY` of a topic warns and answers, and so
does a `partial` page of the room. That of the room's channel fails, and gives no line.
With --control one store dies.
"""

from ..drivers.irc import IrcReader
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, say, within

with Network() as net:
    *stores, relay = net.start(5, 1)
    bob = Person(relay, "bob")
    room = bob.room("Garden")
    bob.do("send", room=room, text="hello")
    for store in stores[: 1 if CONTROL else 2]:
        store.crash()
    assume(CONTROL or within(40, lambda: bob.ask("messages", room=room)[0] == 503), "whole pages are still given")
    assume(bob.texts(room, partial=True) == ["hello"], "the node lacks the message")
    say(lines := IrcReader(bob).ask(f"CHATHISTORY LATEST &garden-{room[:8]} * 50"))
count = sum(it.text == "hello" for it in lines)
finish(count == 1, f"the history has {count} of 1 messages, and {sum(it.verb == 'FAIL' for it in lines)} FAIL")
