"""A sibling's recent backup must open its log, though the node was added again since, with another sibling's file.

y is backed up before and after it joins x. It is restored from the first backup, and added again with a file from z, as its health
asks. Then it is restored from the second. It admits nobody, and says that its `users.key` is the wrong one. `user confirm` closes all links.

Promises: P205, P122, P45 (a refusal names a true cause).
Cause: z's file has z's own first secret among the former ones. y repeats a handover under each of those (`Key::handovers`,
users/src/log/handover.rs), and the backup takes a message of its own that it cannot open for a sign of a second key.

--control takes the file from x."""

import shutil
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.siblings import make_siblings, must, relay, through
from ..drivers.steps import CONTROL, assume, finish, within


def restore(name: str) -> None:
    y.stop()
    shutil.rmtree(y.home)
    shutil.copytree(net.folder / name, y.home)
    assume(within(30, y.start().ready), "y did not come back")


with OperatedNetwork() as net:
    net.stores()
    x, y, z = (relay(net, name) for name in "xyz")
    must(y, "backup", "before")
    make_siblings(x, y, z)
    ada = through(y, Person(x, "ada"))
    must(y, "backup", "after")
    restore("before")
    make_siblings(x if CONTROL else z, y, file="latest.secret")
    time.sleep(3)
    restore("after")
    within(10, lambda: ada.ask("me")[0] == 200)
    status, answer = ada.ask("me")
    finish(status == 200, f"after the second restore her token gets {status} {answer.get('message', '')}")
