"""A file counts in its readers' quotas, and one that does not fit is refused at its first piece (rooms.md, Files).

Bob may read 2 MB, and opens a file of 4 MB. The node serves pieces until his quota is gone, and then refuses the rest.
He has no file, and for 30 days no page and no updates of any room.
With --control the file has 1 MB.
"""

from contextlib import suppress

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, assume, finish

lp = python_client()

with Network(("ledger", "allowances = false")) as net:
    store, *_, relay = net.start(3, 1)
    ada, bob = Person(store, "ada"), Person(relay, "bob")
    room = ada.room("Garden", bob)
    assume(relay.cli("user", "quota", "bob", "--read", "2MB").returncode == 0, "no quota was set")
    data = bytes(1_000_000 if CONTROL else 4_000_000)
    message = lp.send_file(lp.Rooms(ada.api, ada.token), room, data, name="plan.pdf")
    fetched = [0]
    with suppress(lp.OverQuota):
        lp.fetch_file(lp.Rooms(bob.api, bob.token), message, on_progress=fetched.append)
    status = bob.ask("messages", room=room)[0]
is_right = fetched[-1] in (0, len(data)) and status == 200
finish(is_right, f"he gets {fetched[-1]} of {len(data)} bytes, and his next page gets {status}")
