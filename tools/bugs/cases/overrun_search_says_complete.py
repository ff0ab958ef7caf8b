"""A search says `complete` while its node has ended the room's stream for being 4 MiB behind, and is catching up by pages.

Ada's node is paused while Eve sends 12,000 messages of 1 KB that are costly to index, and then "tomato". From 2 s after it runs again,
Ada searches for that word. Each answer must have it, say `complete: false`, or be a refusal.

With --control the node is not paused.
"""

import os
import signal
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 5 --stores 3") as net:
    eve, ada = Bot(net.relays[0], "eve", rate=100_000), Bot(net.relays[1], "ada")
    room = ada.do("create", name="Garden", kind="public")["room"]
    eve.do("join", link=ada.do("link", room=room)["link"])
    time.sleep(1)
    os.kill(net.relays[1].pid, signal.SIGCONT if CONTROL else signal.SIGSTOP)
    try:
        each(lambda n: eve.do("send", room=room, text=f"{n} " + "\ufdfa" * 330), range(12_000))
        eve.do("send", room=room, text="tomato")
    finally:
        os.kill(net.relays[1].pid, signal.SIGCONT)
    resumed, wrong = time.monotonic(), []
    time.sleep(2)
    while not (answer := ada.ask("search", text='"tomato"')[1]).get("messages"):
        need(time.monotonic() < resumed + 90, "set-up: the node did not catch up")
        if answer.get("complete"):
            wrong.append(round(time.monotonic() - resumed, 1))
        time.sleep(0.2)
print(f"complete_without_it={len(wrong)}, at {wrong} s after the pause")
sys.exit(bool(wrong))
