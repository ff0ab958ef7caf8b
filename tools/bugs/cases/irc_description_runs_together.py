"""IRC's topic runs the lines of a room's description together, with no space between them.

--control: the description has one line.
"""

from ..drivers.irc import Irc
from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    ada = Person(net.start(3)[0], "ada")
    ada.do("create", name="Garden", description="seeds tools" if CONTROL else "seeds\ntools")
    irc = Irc(ada)
    need(within(20, lambda: any(" 332 " in it for it in irc.poll())), "set-up: no topic came")
    lines = [it for it in irc.heard if " 332 " in it]
    finish("seedstools" not in lines[0], f"the topic's line is {lines[0]}")
