"""`room recover` of a user who is not revoked prints nothing and succeeds. It must give an account, or say why not.

--control: the user is revoked first.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.programs import ledgerpost, run
from ..drivers.steps import CONTROL, finish, within

with Network() as net:
    home, *_ = net.start(3)
    Person(home, "ada")
    if CONTROL:
        run("user", "revoke", "ada", "--config", home.config)

    def said() -> str:
        done = ledgerpost("room", "--config", home.config, "recover", "ada")
        return (done.stdout + done.stderr).strip()

    finish(within(5, said), f"room recover printed {len(said())} characters")
