"""A token for some rooms must reach no topic, but over IRC it reads and moves its user's read mark in any `#` channel.

`mark_on_trail` (sessions/src/trails.rs) asks only whether the token is read-only. So such a token also learns which
channels its user has read, and when. A mark never goes back.

With --control the token sends no MARKREAD.
"""

import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import Bot
from ..drivers.steps import CONTROL, need

with cluster("--nodes 4 --stores 3") as net:
    ada = Bot(net.relays[0], "ada")
    token = ada.do("add_device", name="bot", rooms=[ada.do("create", name="Garden")["room"]])["token"]
    own, bot = (Irc(it, "batch standard-replies draft/read-marker") for it in (ada, Bot(ada.node, "ada", token)))
    old, new = "timestamp=2020-01-01T00:00:00.000Z", time.strftime("timestamp=%Y-%m-%dT%H:%M:%S.000Z", time.gmtime())
    own.ask("JOIN #general")
    need(any(old in line for line in own.ask(f"MARKREAD #general {old}")), "set-up: no mark")
    need(any("FORBIDDEN" in line for line in bot.ask("JOIN #general")), "set-up: the token is not limited")
    read = not CONTROL and any(old in line for line in bot.ask("MARKREAD #general"))
    CONTROL or bot.ask(f"MARKREAD #general {new}")
    moved = not any(old in line for line in own.ask("MARKREAD #general"))
print(f"read={int(read)} moved={int(moved)}")
sys.exit(read or moved)
