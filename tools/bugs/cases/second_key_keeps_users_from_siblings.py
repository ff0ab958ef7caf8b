"""A node that has run with two keys must give a new sibling all its users, and all its revocations.

x starts without `users.key` and `users.db`, and its operator confirms. She adds Bob. Then she finds the old `users.key`, and
puts it back as health had told her to. x now serves Ada and Bob, and warns of nothing. She adds the sibling y. Bob's token is
"unknown or revoked" there, and so it is on a node that is rebuilt from the secret file.

With --revoked, the start without a key is that of the backup which the upgrade's steps ask for, and she revokes Eve in that time.
Eve's token then works on y.

Promises: P212 (a token gives the same account on all), P217 (the secret file rebuilds a node), P214 and P71 (revocations hold).
Cause: `Replica::on_message` and `take` (users/src/log/replica.rs) count a record as found in the network if any of the node's keys
opens it, so it is not published again under the one that seals. `sibling secret` gives only that one, and y passes over the rest
in silence. Only the next renewal mends it, after an eighth of a retention.

--control makes the change after the old key is back."""

import shutil
import sys
import time

from ..drivers.backups import back_up, mislay_users, readmit
from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person, User
from ..drivers.programs import BINARY, old_release
from ..drivers.siblings import make_siblings, must, relay, through
from ..drivers.steps import CONTROL, assume, finish, say, within

IS_REVOKED = "--revoked" in sys.argv


def change() -> User:
    """The user whom it concerns."""
    if IS_REVOKED:
        must(x, "user", "revoke", "eve")
    user = eve if IS_REVOKED else Person(x, "bob")
    time.sleep(2)
    return user


def start() -> None:
    assume(within(30, x.start().ready), "x did not come back")
    time.sleep(3)


with OperatedNetwork() as net:
    net.mixed_stores() if IS_REVOKED else net.stores()
    net.program = old_release() if IS_REVOKED else BINARY
    x = relay(net, "x")
    ada, eve = Person(x, "ada"), Person(x, "eve")
    time.sleep(2)
    if IS_REVOKED:
        x.stop()
        backup = back_up(x, "backup")
        net.program = x.program = BINARY
        start()
        x.stop()
        shutil.copy(x.home / "users.key", net.folder)
        shutil.rmtree(x.home)
        shutil.copytree(backup, x.home)
        readmit(x)
    else:
        mislay_users(x)
    early = None if CONTROL else change()
    x.stop()
    shutil.copy(net.folder / "users.key", x.home)
    start()
    user, right = early or change(), 401 if IS_REVOKED else 200
    assume([it.insist("me")[0] for it in (ada, user)] == [200, right], f"x is wrong itself: {x.health()}")
    y = relay(net, "y")
    make_siblings(x, y)
    through(y, ada).do("me")
    is_right = within(65 if IS_REVOKED else 20, lambda: through(y, user).ask("me")[0] == right, 1)
    say("health:", x.health(), y.health())
    finish(is_right, f"{user.name}'s token gets {right} on x, and {through(y, user).ask('me')[0]} on its new sibling")
