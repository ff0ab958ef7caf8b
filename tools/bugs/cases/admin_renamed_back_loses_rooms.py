"""The admin's account follows `api.admin_name`.

The admin has a room under release 3d626c98. The operator upgrades the node and changes that name, and the admin finds an empty account. So the
operator puts the name back. The account is still the empty one. With --control the node starts once between the upgrade and the change.
"""

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import BINARY, old_release
from ..drivers.steps import CONTROL, finish

with Network() as net:
    net.start_mixed()
    net.program = old_release()
    home = net.launch("home")
    home.program = BINARY
    ready(home)
    admin, config = Person(home, "admin", home.token), home.config.read_text()
    admin.room("Garden")
    rooms = {}
    for name in ["admin"] * CONTROL + ["ops", "admin"]:
        home.stop()
        home.config.write_text(config.replace("\n[api]\n", f'\n[api]\nadmin_name = "{name}"\n'))
        home.start()
        ready(home)
        rooms[name] = len(admin.do("me")["rooms"])
    finish(all(rooms.values()), f"the admin's rooms under each name: {rooms}")
