"""While the network is out of reach, `user reset` ends the user's tokens, fails, and prints no code.

The manual says that "the commands that add a user or end access succeed with a warning instead". `user add`, `user revoke`,
`room revoke-device`, `room close-sign-ups` and `admin-token` do. `user reset`, its remedy for a leaked token, exits with 1 and
"The node keeps trying". She is locked out, and no code comes when the network is back, until the command is repeated.

--control pauses no store.

Promises: P204, P207.
"""

import signal

from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.siblings import relay
from ..drivers.steps import CONTROL, finish

with OperatedNetwork() as net:
    stores = net.stores()
    home = relay(net, "home")
    ada = User(home, "ada")
    for store in [] if CONTROL else stores:
        store.child.send_signal(signal.SIGSTOP)
    done = home.cli("user", "reset", "ada")
    code = "a code" if done.stdout.strip() else "no code"
    finish(not done.returncode, f"reset exits with {done.returncode} and {code}; her token gets {ada.ask('me')[0]}")
