"""A sign-up code that was copied with a space after it is called used up.

--control: the code has no space.
"""

from founded import network
from leads_net import CONTROL, Person, finish, start

with network() as net:
    home, *_ = start(net, 3)
    admin = Person(home, "admin", home.token)
    code = admin.do("sign_up_link")["code"]
    status, answer = admin.insist("sign_up", code=code if CONTROL else f"{code} ", name="Zed")
    finish(status == 200, f"a sign-up with an unused code gets {status} {answer.get('message', '')}")
