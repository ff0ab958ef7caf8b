"""The account of a user who was revoked under 0.4.0 must be recoverable after a lost `accounts.db`, as a later one's is.

Eve is revoked under 0.4.0. After the upgrade `room recover eve` gives her account. The node then loses `accounts.db`, which the
manual says costs only read marks. `room recover` now says that she never had an account. It says the same on a sibling.

Promises: P140 (`recover` exports it), P205 (`users.key` brings back accounts), P176.
Cause: `inherit_accounts` (chat/src/accounts/log.rs) puts only present users' keys in the log, and not those of the table `retired`.

--control revokes her after the upgrade."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.programs import BINARY, old_release
from ..drivers.siblings import must, relay
from ..drivers.steps import CONTROL, assume, finish, within


def start() -> None:
    assume(within(30, home.start().ready), "the node did not come back")
    ada.do("me")


with OperatedNetwork() as net:
    net.mixed_stores()
    net.program = old_release()
    home = relay(net, "home")
    ada = Person(home, "ada")
    Person(home, "eve").room("garden")
    if not CONTROL:
        must(home, "user", "revoke", "eve")
    home.stop()
    home.program = BINARY
    start()
    if CONTROL:
        must(home, "user", "revoke", "eve")
    must(home, "room", "recover", "eve")
    time.sleep(3)
    home.stop()
    (home.home / "accounts.db").unlink()
    start()
    done = home.cli("room", "recover", "eve")
    finish(done.returncode == 0, f"room recover exits with {done.returncode} {done.stderr.strip()}")
