"""Health is `200` while a node admits no user until its operator confirms them (P58).

A relay loses `users.db` and `users.key`, so it cannot open what the network has of its users. Its health has a warning,
but a probe that reads only the status goes on sending users there.

--control keeps both files."""

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.siblings import relay
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = relay(net, "home")
    ada = Person(home, "ada")
    home.stop()
    for name in () if CONTROL else ("users.db", "users.key"):
        (home.home / name).unlink()
    home.start()
    assume(within(40, lambda: ada.ask("me")[0] == 200 or "not open" in str(home.health())), "it has not read its users")
    health, status = home.health()[0], ada.ask("me")[0]
    finish((health == 200) == (status == 200), f"health gives {health}, and her token gets {status}")
