"""In IRC the echo is the receipt, and must come only once three stores hold the message (irc.md, Sending). Also in a room.

With one of three stores down, a `PRIVMSG` to a room is refused, and its echo follows all the same: the same line, with a
`msgid`, from the client's own nick. Only two stores hold it. In a `#` channel the gateway keeps such a message back and sends
a `NOTICE` (`own` in irc/src/channels.rs). `Task::send` in irc/src/rooms/talk.rs notes a message only once it has succeeded,
so `tell_of_posts` shows the refused one as any other. With --control the same is sent to a `#` channel.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.steps import CONTROL, need

with cluster("--nodes 4 --stores 3") as net:
    relay = net.relays[0]
    ada = User(relay, "ada", pace=PATIENT)
    room = shared_room(ada)
    target = "#garden" if CONTROL else f"&garden-{room[:8]}"
    irc = IrcReader(ada)
    irc.ask("JOIN #garden")
    need([line.verb for line in irc.ask(f"PRIVMSG {target} :calm")] == ["PRIVMSG"], "set-up: no echo in calm times")
    time.sleep(2)

    net.stores[0].kill()
    start = len(irc.lines)
    irc.ask(f"PRIVMSG {target} :on two stores")
    time.sleep(5)
    lines = [line for line in irc.lines[start:] if line.verb != "PONG"]
    print(*lines, sep="\n")
    need(any(line.verb == "FAIL" for line in lines), "set-up: the message was not refused")
    echoes = sum(line.verb == "PRIVMSG" and line.nick == "ada" for line in lines)
    print(f"{echoes} echo for a refused message, while 2 of 3 stores run")
    sys.exit(echoes > 0)
