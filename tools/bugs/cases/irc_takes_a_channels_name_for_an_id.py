"""A line to `&garden/NAME-1f2e3d4c` goes to the channel of that name (irc.md, Rooms), as it did in 0.5.0.

A channel is named `00000000`, which is the id of `general`. Bob's line to it is acknowledged, and lands in `general`.
Cause: `Task::send` in crates/irc/src/rooms/talk.rs gives the channel's name, and `find_channel` takes that for an id if
it is one. With --control the name is `00000001`.
"""

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish, within

NAME = "00000001" if CONTROL else "00000000"

with cluster("--nodes 3 --stores 3") as net:
    bob = Person(net.nodes[0], "bob")
    room = bob.do("create_community", name="garden", channels=[NAME])["room"]
    irc = IrcReader(bob)
    irc.ask("LIST")
    (target,) = [it.params[0] for it in irc.lines if it.verb == "JOIN" and "/" in it.params[0]]
    irc.ask(f"PRIVMSG {target} :hello")
    assume(within(10, lambda: bob.messages(room)), "the message did not come")
    names = {it["id"]: it["name"] for it in bob.counts(room)["community"]["channels"]}
    place = names[bob.messages(room)[0]["channel"]]
finish(place == NAME, f"a line to {NAME} is in {place}")
