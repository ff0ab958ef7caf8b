"""Where a long message is split into IRC lines, no colour code may be cut in two, or its digits show as text.

Twelve bars of 120 coloured blocks are published, each a little further to the right. With `--control` a space follows each block.
"""

import re
import sys
import time

from ..drivers.cluster import cluster
from ..drivers.irc import Irc
from ..drivers.people import User
from ..drivers.steps import CONTROL, need

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net:
    irc, garbled = Irc(User(net.nodes[0], "ada")), 0
    irc.ask("JOIN #builds")
    for shift in range(12):
        bar = "=" * shift + "".join(f"\x03{3 + n % 2:02},01#" + " " * CONTROL for n in range(120))
        need(net.nodes[1].publish("builds", bar)[0] == 201, "set-up: a publish was refused")
        time.sleep(0.5)
        lines = [it.split(" :", 2)[2] for it in irc.ask("LIST") if " PRIVMSG " in it]
        need(len(lines) > 1, "set-up: the message was not split")
        garbled += any(re.search(r"[\d,]", re.sub(r"\x03(\d\d?(,\d\d?)?)?", "", it)) for it in lines)
print(f"{garbled} of 12 messages show parts of a colour code as text")
sys.exit(garbled > 0)
