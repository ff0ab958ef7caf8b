"""IRC shows a user of the same node by their user's name. That nick mentions nobody if their account has another name.

--control: the account keeps its user's name.
"""

from ..drivers.irc import IrcReader
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    node, *_ = net.start(3)
    ada, bob = Person(node, "ada"), Person(node, "bob")
    if not CONTROL:
        bob.do("rename", name="Robert")
    room = ada.room("Garden", bob)
    irc, channel = IrcReader(ada), f"&garden-{room[:8]}"
    names = [it for it in irc.ask(f"NAMES {channel}") if it.verb == "353"][-1].text.split()
    (nick,) = set(names) - {"@ada"}
    irc.ask(f"PRIVMSG {channel} :@{nick} are you there?")
    need(within(10, lambda: bob.do("me")["rooms"][0]["unread"]), "set-up: the message did not come")
    mentions = bob.do("me")["rooms"][0]["mentions"]
    finish(mentions == 1, f"by the nick {nick} that NAMES lists, {mentions} of 1 mentions arrived")
