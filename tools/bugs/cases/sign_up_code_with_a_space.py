"""A sign-up code that was copied with a space after it is called used up.

--control: the code has no space.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    home, *_ = net.start(3)
    admin = Person(home, "admin", home.token)
    code = admin.do("sign_up_link")["code"]
    status, answer = admin.insist("sign_up", code=code if CONTROL else f"{code} ", name="Zed")
    finish(status == 200, f"a sign-up with an unused code gets {status} {answer.get('message', '')}")
