"""Over IRC an echo overtakes nothing without a notice, and a room's times never go back.

Bob's node is paused while a room gets 3,000 short messages. He goes on writing as it catches up. An echo comes ahead of hundreds of messages
that stand before it, with no notice. A client that loses its connection there, and asks for what came after its last line, never gets them.
With --control the room gets 300.
"""

import os
import signal
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.steps import CONTROL, each, need, within

count = 300 if CONTROL else 3000
with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    a, b = net.relays
    ada, bob = User(a, "ada", rate=5000, burst=5000, pace=PATIENT), User(b, "bob", pace=PATIENT)
    room, irc = shared_room(ada, bob), IrcReader(bob)
    need(within(10, lambda: any(it.verb == "JOIN" for it in irc.lines)), "set-up: Bob is not in the room")
    for turn in range(4):
        start = len(irc.lines)
        os.kill(b.pid, signal.SIGSTOP)
        try:
            each(lambda n: ada.do("send", room=room, text=f"{n} ".ljust(200, "x")), range(count))
        finally:
            os.kill(b.pid, signal.SIGCONT)
        deadline = time.monotonic() + 60
        while sum(it.verb == "PRIVMSG" and it.nick != "bob" for it in irc.lines[start:]) < count:
            need(time.monotonic() < deadline, "set-up: the messages did not come")
            irc.ask(f"PRIVMSG &garden-{room[:8]} :hello")
            time.sleep(0.03)
        lines, overtaken = irc.lines[start:], 0
        for at, echo in enumerate(lines):
            if echo.verb == "PRIVMSG" and echo.nick == "bob":
                notices = [it.text for it in lines[:at] if it.verb == "NOTICE"]
                if not notices or "live again" in notices[-1].lower():
                    overtaken = max(
                        overtaken,
                        sum(it.verb == "PRIVMSG" and it.tags["time"] < echo.tags["time"] for it in lines[at:]),
                    )
        if overtaken:
            break
    print(f"an echo came ahead of {overtaken} earlier messages, with no notice")
    sys.exit(overtaken > 0)
