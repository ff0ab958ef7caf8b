"""A read mark of a # channel that `MARKREAD` has confirmed is gone after a crash.

--control: the node is stopped in place of being killed.
"""

from datetime import UTC, datetime

from ..drivers.irc import Irc
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    *_, node = net.start(3, 1)
    ada = Person(node, "ada")
    irc = Irc(ada, "draft/read-marker server-time")
    irc.ask("JOIN #general")
    irc.ask("PRIVMSG #general :hello")
    mark = "timestamp=" + datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    need(any(mark in it for it in irc.ask(f"MARKREAD #general {mark}")), "set-up: the mark was not confirmed")
    node.stop() if CONTROL else node.kill()
    node.start()
    ready(node)
    irc = Irc(ada, "draft/read-marker server-time")
    irc.ask("JOIN #general")
    [after] = [it.split()[-1].lstrip(":") for it in irc.ask("MARKREAD #general") if " MARKREAD " in it]
    finish(after == mark, f"the node confirmed {mark}, and has {after} after its restart")
