"""A room's channel misses no message in IRC (irc.md, Rooms).

The owner writes to a channel where its talk goes on, with a mention of Bob. A second later she closes the channel.
Bob's node is paused for that second. It can also happen with no pause, if she closes the channel at once.
He gets only the PART: no line and no notice, and CHATHISTORY refuses the channel.
Cause: `on_news` in crates/irc/src/rooms/news.rs drops a closed channel's seat before it tells of that update's
messages, and `tell_of_posts` passes over those that have none. With --control his node is not paused.
"""

import os
import signal
import time

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, assume, finish, within

CHANNELS = [f"old{number}" for number in range(12)]

with cluster("--nodes 5 --stores 3 --rtt-ms 40") as net:
    ada, bob = Person(net.relays[0], "ada", rate=UNLIMITED), Person(net.relays[1], "bob", rate=UNLIMITED)
    room = ada.do("create_community", name="garden", channels=CHANNELS)["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    irc = IrcReader(bob)

    def count(verb: str) -> int:
        return sum(it.verb == verb and "/old" in it.params[0] for it in irc.lines)

    assume(within(10, lambda: count("JOIN") == len(CHANNELS)), "Bob is not in the channels")
    for channel in CHANNELS:
        if not CONTROL:
            os.kill(bob.node.pid, signal.SIGSTOP)
        ada.do("send", room=room, channel=channel, text=f"@bob {channel} goes on in general")
        time.sleep(1)
        ada.do("set_channel", room=room, channel=channel, closed=True)
        time.sleep(0.2)
        os.kill(bob.node.pid, signal.SIGCONT)
        time.sleep(0.5)
    assume(within(10, lambda: count("PART") == len(CHANNELS)), "the closings did not come")
    time.sleep(5)
    assume(len(bob.messages(room)) == len(CHANNELS), "Bob's pages lack messages")
    told = [it.raw for it in irc.lines if it.verb in ("PRIVMSG", "NOTICE")]
    missed = [name for name in CHANNELS if not any(f"/{name}-" in it for it in told)]
    answers = {it.verb for name in missed for it in irc.ask(f"CHATHISTORY LATEST &garden/{name}-{room[:8]} * 9")}
finish(not missed, f"IRC missed the last message of {len(missed)} of {len(CHANNELS)} channels; history gave {answers}")
