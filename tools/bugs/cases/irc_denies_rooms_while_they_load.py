"""While a node cannot read its rooms, IRC must say so, and not that the user is in no such room (irc.md; api.md, Errors).

`has_account` (chat/src/front) is false until the rooms' thread has loaded. So `is_starting` is false, nothing waits,
and `listen` in irc/rooms/news.rs awaits an account without a word. After each restart that lasts as long as the load, about 0.2 ms for
each account. With a damaged rooms.db it lasts until that is removed. HTTP waits in the first case, and says `503` in the second.
With --control the file is sound, and the client comes 2 s after the restart.
"""

import sys
import time
from contextlib import suppress

from ..drivers.cluster import cluster
from ..drivers.irc import IrcReader
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.steps import CONTROL, each

is_control = CONTROL

with cluster("--nodes 4 --stores 3 --set ledger.allowances=false") as net:
    relay = net.relays[0]
    ada = User(relay, "ada", pace=PATIENT)
    room = shared_room(ada)
    ada.do("send", room=room, text="hello")
    each(lambda n: User(relay, f"user{n}", pace=PATIENT).do("create", name="room"), range(500), threads=8)

    def is_denied(pause: float) -> bool:
        relay.start()
        time.sleep(pause)
        for _ in range(2000):
            with suppress(OSError):
                irc = IrcReader(ada)
                lines = irc.ask(f"CHATHISTORY LATEST &garden-{room[:8]} * 50")
                print(*(line for line in lines if line.verb in ("FAIL", "PRIVMSG", "NOTICE")))
                return any("no such room" in line.text for line in lines)
            time.sleep(0.005)
        sys.exit("set-up: the node did not come back")

    relay.kill()
    at_restart = is_denied(2 if is_control else 0)
    relay.kill()
    if not is_control:
        for path in relay.data.glob("rooms.db*"):
            path.write_bytes(b"damaged " * 1024)
    when_damaged = is_denied(2)
    print(f"a member hears 'no such room': just after a restart, {at_restart}; with a damaged rooms.db, {when_damaged}")
    sys.exit(at_restart or when_damaged)
