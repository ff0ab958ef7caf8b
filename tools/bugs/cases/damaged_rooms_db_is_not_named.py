"""A damaged page of `rooms.db` puts rooms out of service. The log and `doctor` must name the file."""

from ..drivers.damaged_rooms import stopped_with_damage
from ..drivers.network import Network
from ..drivers.programs import ledgerpost
from ..drivers.steps import finish, need, within

with Network() as net:
    home, ada, room = stopped_with_damage(net)
    before = len(home.log())
    home.start()

    def complaints() -> list[str]:
        ada.ask("messages", room=room)
        return [line for line in home.log()[before:].splitlines() if "malformed" in line or "damaged" in line]

    need(within(30, complaints), "set-up: the node did not meet the damage")
    doctor = ledgerpost("doctor", "--config", home.config).stdout
    print(complaints()[0], doctor, sep="\n")
    naming = sum("rooms.db" in text for text in (str(complaints()), doctor))
    finish(naming == 2, f"{naming} of the log and doctor name the damaged file")
