"""In IRC a community's channel has a name such as `&garden/news-1f2e3d4c` (irc.md, Rooms).

A channel's name has up to 32 characters, and IRC keeps 24 bytes of it: twelve letters in Russian. Bob's client knows
a channel by such a name. The owner adds one that begins alike, and after Bob reconnects that name means the new
channel, so his line lands there. Nothing was renamed. Cause: `part_name` in crates/irc/src/rooms/seat.rs cuts the name,
and `follow` in news.rs gives it to whichever sorts first. With --control the two differ in their first letters.
"""

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, finish, within

OLD, NEW = ("2027-plans", "2026-plans") if CONTROL else (f"garden-committee-minutes-{it}" for it in (2027, 2026))

with cluster("--nodes 3 --stores 3") as net:
    ada, bob = Person(net.nodes[0], "ada", rate=UNLIMITED), Person(net.nodes[1], "bob", rate=UNLIMITED)
    room = ada.do("create_community", name="garden", channels=[OLD])["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    irc = IrcReader(bob)
    irc.ask("LIST")
    (name,) = [it.params[0] for it in irc.lines if it.verb == "JOIN" and "/" in it.params[0]]
    irc.close()
    ada.do("add_channel", room=room, name=NEW)
    assume(within(10, lambda: len(bob.counts(room)["community"]["channels"]) == 3), "the channel did not come")
    IrcReader(bob).ask(f"PRIVMSG {name} :hello")
    assume(within(10, lambda: ada.messages(room)), "the message did not come")
    (place,) = [it for it in (OLD, NEW) if ada.texts(room, channel=it)]
finish(place == OLD, f"a line to the name of {OLD} is in {place}")
