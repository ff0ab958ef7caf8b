"""`room recover` of a user who is not revoked prints nothing and succeeds. It must give an account, or say why not.

--control: the user is revoked first.
"""

from founded import network, run
from harness import ledgerpost, within
from leads_net import CONTROL, Person, finish, start

with network() as net:
    home, *_ = start(net, 3)
    Person(home, "ada")
    if CONTROL:
        run("user", "revoke", "ada", "--config", home.config)

    def said():
        done = ledgerpost("room", "--config", home.config, "recover", "ada")
        return (done.stdout + done.stderr).strip()

    finish(within(5, said), f"room recover printed {len(said())} characters")
