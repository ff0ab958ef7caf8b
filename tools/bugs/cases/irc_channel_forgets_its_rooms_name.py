"""In IRC a room also answers to its earlier names (irc.md, Rooms).

The owner renames a community. After that a script's line to `&garden-…` is stored, and its line to `&garden/seeds-…`
is refused with "You are in no such room". A script that sends a NOTICE, or hangs up, hears nothing of that.
Cause: `by_id` in crates/irc/src/rooms/mod.rs takes no name with a `/`. With --control there is no renaming.
"""

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, finish

with cluster("--nodes 3 --stores 3") as net:
    ada = Person(net.nodes[0], "ada", rate=UNLIMITED)
    room = ada.do("create_community", name="garden", channels=["seeds"])["room"]
    if not CONTROL:
        ada.do("describe", room=room, name="park")
    irc = IrcReader(ada)
    irc.ask(f"PRIVMSG &garden-{room[:8]} :to all")
    assume(ada.all_texts(room) == ["to all"], "the room's own name failed")
    answer = irc.ask(f"PRIVMSG &garden/seeds-{room[:8]} :of seeds")
    texts = ada.texts(room, channel="seeds")
finish(texts == ["of seeds"], f"the channel has {texts}, and the line got {[it.text for it in answer]}")
