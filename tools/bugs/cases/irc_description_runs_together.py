"""IRC's topic runs the lines of a room's description together, with no space between them.

--control: the description has one line.
"""

from founded import network
from harness import need, within
from leads_net import CONTROL, Person, finish, start
from talk import Irc

with network() as net:
    ada = Person(start(net, 3)[0], "ada")
    ada.do("create", name="Garden", description="seeds tools" if CONTROL else "seeds\ntools")
    irc, lines = Irc(ada), []
    need(
        within(20, lambda: lines.extend(it for it in irc.ask("LIST") if " 332 " in it) or lines),
        "set-up: no topic came",
    )
    finish("seedstools" not in lines[0], f"the topic's line is {lines[0]}")
