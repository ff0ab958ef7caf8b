"""A node that is killed while it writes `accounts.db` anew calls that file damaged at its next start, and serves no rooms.

The first start after the upgrade from 0.5.0 runs VACUUM on the file. SQLite commits by removing the journal, and only then cuts the
file to its new, smaller size. The node is killed in between, on a disk whose syncs take 200 ms. That is a sound database to SQLite, but
the next start takes the old pages at its end for lines of release 0.4.0, which fail their checksum.

--move has no upgrade: the file is written anew since an account has moved to another node.
--control kills the node a moment later, once the file has been cut.

Promises: P50, P248, and "A node may be stopped, killed or restored at any time".
"""

import sys
from pathlib import Path

from ..drivers.operators import OperatedNetwork
from ..drivers.people import Person
from ..drivers.programs import BINARY, last_release, library
from ..drivers.siblings import relay
from ..drivers.steps import CONTROL, assume, background, each, finish, say, within

MOVE = "--move" in sys.argv


def pages(file: Path) -> int:
    """The bytes that its header counts."""
    with file.open("rb") as opened:
        header = opened.read(32)
    return int.from_bytes(header[16:18]) * int.from_bytes(header[28:32])


with OperatedNetwork(BINARY if MOVE else last_release()) as net:
    stores = net.stores()
    home = relay(net, "home")
    people = each(lambda n: Person(home, f"user{n}", rate=1000), range(60), threads=4)
    rooms = each(lambda it: it.do("create", name=it.name)["room"], people, threads=4)
    # Rooms that were left give the file free pages.
    for room in [people[2].do("create", name=f"brief{n}", kind="public")["room"] for n in range(40)]:
        people[2].do("leave", room=room)
    people[0].do("send", room=rooms[0], text="hello")
    export = people[1].do("export")["account"] if MOVE else ""
    home.stop()
    file, home.program = home.home / "accounts.db", BINARY
    journal = file.with_name("accounts.db-journal")
    home.start({"LD_PRELOAD": library(net.folder, "slow_sync.c"), "SYNC_MS": "200"})
    if MOVE:
        assume(within(30, lambda: people[1].ask("me")[0] == 200), "the node did not come back")
        background(lambda: Person(stores[0], "mover").do("import", account=export))

    def has_tail() -> bool:
        return file.stat().st_size > pages(file) and not journal.exists()

    assume(within(60, has_tail, 0.002), "the file did not shrink")
    assume(not CONTROL or within(10, lambda: not has_tail(), 0.002), "the file was not cut")
    home.crash()
    say(f"the header counts {pages(file)} bytes, and the file has {file.stat().st_size}")
    assume(CONTROL or file.stat().st_size > pages(file), "the kill came too late")
    assume(within(30, home.start().ready), "the node did not come back")
    is_served = within(20, lambda: people[0].ask("messages", room=rooms[0])[0] == 200, 1)
    say(home.health(), *[it for it in home.log().splitlines() if "ERROR" in it][-1:])
    finish(is_served, f"after the restart her room gets {people[0].ask('messages', room=rooms[0])[0]}")
