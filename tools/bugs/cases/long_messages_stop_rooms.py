"""One member of a public room, within their rate and quota, stops all rooms on every other node that has a member of it.

The one thread that serves a node's rooms indexes each message as it comes, all that have come before any call (`Engine::round`
and `Timeline::index` in chat-store/src), and no share bounds that. A message of 20,000 times U+FDFA, which `text::words`
expands to 60,000 words, takes about 40 ms, where the rate allows one every 10. Eve keeps 250 under way. Bob is on another node and
in no room with her, and sends in a room of his own.

With --control her messages are as long, and are one word.
"""

import sys
import threading
import time

from ..drivers.cluster import cluster
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need

with cluster("--nodes 4 --stores 3") as net:
    eve, ada, bob = Bot(net.relays[0], "eve"), Bot(net.stores[0], "ada"), Bot(net.stores[0], "bob")
    room, own = (it.do("create", name="Garden", kind="public")["room"] for it in (ada, bob))
    eve.do("join", link=ada.do("link", room=room)["link"])
    text, end = "x" * 60_000 if CONTROL else "\ufdfa" * 20_000, time.monotonic() + 40
    tries: list[int] = []

    def flood() -> None:
        while time.monotonic() < end and len(tries) < 1500:
            tries.append(eve.ask("send", room=room, text=text)[0])
            time.sleep(2.5)

    for _ in range(250):
        threading.Thread(target=flood, daemon=True).start()
        time.sleep(0.01)
    sends = []
    while time.monotonic() < end:
        began = time.monotonic()
        sends.append((bob.ask("send", room=own, text="hello")[0], time.monotonic() - began))
        time.sleep(0.5)
    print(f"Eve sent {len(tries)}, of which {tries.count(429)} were past her rate or quota")
    need(len(tries) >= 250, "set-up: she sent too few")
refused, worst = sum(status != 200 for status, _ in sends), max(took for _, took in sends)
print(f"refused={refused} of {len(sends)}, slowest={worst:.1f}s")
sys.exit(refused > 0 or worst > 4)
