"""One damaged page of `rooms.db` stops all rooms until the operator removes the file, though the network has all that it held.

--control: the file is removed.
"""

from ..drivers.damaged_rooms import stopped_with_damage
from ..drivers.network import Network
from ..drivers.steps import CONTROL, finish

with Network() as net:
    home, ada, room = stopped_with_damage(net)
    if CONTROL:
        (home.data / "rooms.db").unlink()
    home.start()
    status, _ = ada.insist("messages", room=room)
    finish(status == 200, f"up to 30 s after the start a page gets {status}")
