"""A file that does not fit is refused at its first piece (rooms.md, Files).

Ada may publish 3 MB. She cancels a file of 2 MB past the middle, and sends it again. That cannot fit, but the node
takes pieces until her quota is gone. She then has no file, and can send no message for 30 days.
With --control the second file is one byte longer.
"""

from contextlib import suppress

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.programs import python_client
from ..drivers.steps import CONTROL, assume, finish

lp = python_client()


def cancel(done: int) -> None:
    if done >= 1_200_000:
        raise InterruptedError


with Network(("ledger", "allowances = false")) as net:
    *_, relay = net.start(3, 1)
    ada = Person(relay, "ada")
    room, client = ada.room("Garden"), lp.Rooms(ada.api, ada.token)
    assume(relay.cli("user", "quota", "ada", "--publish", "3MB").returncode == 0, "no quota was set")
    with suppress(InterruptedError):
        lp.send_file(client, room, bytes(2_000_000), name="plan.pdf", on_progress=cancel)
    stored = [0]
    with suppress(lp.OverQuota):
        lp.send_file(client, room, bytes(2_000_000 + CONTROL), name="plan.pdf", on_progress=stored.append)
        assume(False, "the second file has fitted")
    status = ada.ask("send", room=room, text="hello")[0]
finish(
    stored == [0] and status == 200, f"the file is refused after {stored[-1]} bytes, and her next send gets {status}"
)
