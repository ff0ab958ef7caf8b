"""An admin who was not called `admin`, and is renamed in the same start as the upgrade, must not get an empty account.

The admin `ops` has a room under release 3d626c98, and has once revoked a user. With --control she has revoked nobody.
The file cannot tell her from an early user who was revoked, so she is refused, across a restart, and told how to get her rooms.
"""

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    net.start_mixed()
    home = net.old_relay(edit=lambda text: text.replace("\n[api]\n", '\n[api]\nadmin_name = "ops"\n'))
    admin, config = Person(home, "ops", home.token), home.config
    admin.room("Garden")
    Person(home, "eve")
    need(CONTROL or 200 <= home.call("DELETE", "/v1/users/eve")[0] < 300, "set-up: the user was not revoked")
    home.stop()
    config.write_text(config.read_text().replace('"ops"', '"root"'))
    home.program = BINARY
    home.start()
    ready(home)
    if not CONTROL:
        for _ in range(2):
            status, answer = admin.insist("me")
            if status != 403 or "for ops. If so, `room recover`" not in str(answer):
                finish(False, f"after the upgrade the admin has 0 rooms, and `me` gets {status} {answer}")
            home.stop()
            home.start()
            ready(home)
        admin.do("import", account=admin.do("recover", user="ops")["accounts"][0])
    rooms = len(admin.do("me")["rooms"])
    finish(rooms == 1, f"after the upgrade the admin has {rooms} rooms")
