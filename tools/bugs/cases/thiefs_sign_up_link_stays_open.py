"""The manual's steps for a leaked admin token leave open the sign-up links that the thief has made with it.

--control: the operator also closes all sign-up links.
"""

import signal

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    home, *_ = net.start(3)
    thief, file = Person(home, "admin", home.token), home.home / "admin.token"
    code = thief.do("sign_up_link")["code"]
    file.unlink()
    home.child.send_signal(signal.SIGHUP)
    need(within(30, lambda: file.exists() and thief.ask("me")[0] == 401), "set-up: the token was not replaced")
    admin = Person(home, "admin", file.read_text().strip())
    if CONTROL:
        admin.do("close_sign_ups")
    status = thief.insist("sign_up", code=code, name="Thief")[0]
    need(status == 200 or 400 <= status < 429, f"set-up: the sign-up got {status}")
    finish(status != 200, f"a sign-up by the thief's link gets {status}")
