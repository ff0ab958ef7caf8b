"""`user list` says nothing of an export, so the operator concludes from the table of leaks that the account's key is safe.

A thief with Ada's token exports her account. The operator runs `user reset` and `user list`, as the table says.

By default the export went through a sibling that is still on 0.5.0, as during an upgrade. One from before the upgrade is the same,
and neither the list, the table nor the changelog says that the list is blind to those.
--restore has only this release. The export is answered while the node is cut off, and the node is then restored from a backup.
--control has neither.

Promises: P204, P254, and the table of leaks.
"""

import shutil
import sys

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.programs import BINARY, last_release
from ..drivers.siblings import make_siblings, must, relay, through
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = door = relay(net, "home")
    restores = "--restore" in sys.argv
    if not restores:
        net.program = BINARY if CONTROL else last_release()
        door = relay(net, "other")
        make_siblings(home, door)
    ada = Person(home, "ada")
    ada.do("create", name="Hers")
    must(home, "backup", "monday")
    if restores and not CONTROL:
        net.cut([home])
        assume(within(30, lambda: not home.ready()), "the node is not cut off")
    status, answer = through(door, ada).insist("export")
    if status != 200:
        finish(status == 503, f"the export gets {status}")
    assume(answer["account"], "the export is empty")
    if restores:
        assume(not CONTROL or home.call("PUT", "/v1/users/ada/quota", "{}")[0] == 204, "the network lacks the note")
        home.stop()
        shutil.rmtree(home.home)
        shutil.copytree(net.folder / "monday", home.home)
        assume(within(30, home.start().ready), "the node did not come back")
    must(home, "user", "reset", "ada")
    is_shown = within(10, lambda: "ada had an account exported" in home.cli("user", "list").stderr)
    finish(is_shown, f"the export is {'shown' if is_shown else 'not listed'}")
