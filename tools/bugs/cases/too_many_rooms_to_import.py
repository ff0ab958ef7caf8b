"""Calls that run side by side take an account past its 1,000 rooms, and no node then imports its export.

The limit is checked as a call begins, and the room is counted as it ends. An export with 1,001 rooms is refused as "not a whole
exported account", so the account cannot move, and what `recover` gives of it is of no use.

With --control the calls near the limit are made one at a time.
"""

import sys

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, each, need

with cluster("--nodes 5 --stores 3 --set ledger.allowances=false") as net:
    old, new = net.relays
    ada = Person(old, "ada", rate=UNLIMITED)

    def create(_: object) -> int:
        return ada.ask("create", name="Room", kind="public")[0]

    each(create, range(990), threads=8)
    each(create, range(40), threads=1 if CONTROL else 20)
    rooms = len(ada.do("me")["rooms"])
    need(rooms >= 1000, f"set-up: only {rooms} rooms were made")
    status, answer = Person(new, "ada", rate=UNLIMITED).ask("import", account=ada.do("export")["account"])
    print(f"the import answers {answer}")
print(f"rooms={rooms} import_status={status}")
sys.exit(rooms > 1000 or status != 200)
