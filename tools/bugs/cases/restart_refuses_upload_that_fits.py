"""A file that does not fit is refused at its first piece (rooms.md, Files), so one that was let in goes through.

Ada may publish 3 MB, and sends a file of 2 MB with the Python client. Her node is restarted past the middle.
The client's retry is refused: "2.0 MB more do not fit". The file never can be sent, since over a third of her quota is gone.
With --control the node stays up.
"""

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, assume, finish

lp = python_client()

with Network(("ledger", "allowances = false")) as net:
    *_, relay = net.start(3, 1)
    ada = Person(relay, "ada")
    room = ada.room("Garden")
    assume(relay.cli("user", "quota", "ada", "--publish", "3MB").returncode == 0, "no quota was set")
    stored = [0]

    def on_progress(done: int) -> None:
        if stored[-1] < 1_100_000 <= done and not CONTROL:
            relay.stop()
            ready(relay.start())
        stored.append(done)

    try:
        lp.send_file(lp.Rooms(ada.api, ada.token), room, bytes(2_000_000), name="plan.pdf", on_progress=on_progress)
    except lp.OverQuota as error:
        finish(False, f"a file that fits is refused after {stored[-1]} bytes: {error}")
    finish(True, "the file is sent")
