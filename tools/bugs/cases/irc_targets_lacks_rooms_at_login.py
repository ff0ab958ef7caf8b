"""`CHATHISTORY TARGETS` must name the rooms and nicks with messages (irc.md, Rooms), also when a client asks as it logs in.

That is when clients ask, to learn where they have missed something. Other commands about rooms wait until the client has been put
in its rooms (`is_starting`), but `Rooms::target` leaves `TARGETS` out, so `may_start` in irc/src/client.rs lets it run at once,
on no rooms. The answer is empty and has no warning. The user has 50 rooms and one talk, and asks as soon as the welcome has come.
With --control the client waits 2 s first.
"""

import sys
import time

from ..drivers.api import dial
from ..drivers.cluster import cluster
from ..drivers.irc import Line
from ..drivers.people import PATIENT, User
from ..drivers.steps import CONTROL, each, need, within

ROOMS, LOGINS = 50, 10

with cluster("--nodes 4 --stores 3 --set ledger.allowances=false") as net:
    relay = net.relays[0]
    ada, bob = User(relay, "ada", rate=1000, burst=1000, pace=PATIENT), User(relay, "bob", pace=PATIENT)
    rooms = each(lambda n: ada.do("create", name=f"room{n}")["room"], range(ROOMS), threads=8)
    talk = ada.do("direct", who=bob.do("me")["account"])["room"]
    need(within(10, lambda: bob.do("me")["invitations"]), "set-up: no request came")
    bob.do("accept", invitation=bob.do("me")["invitations"][0]["id"])
    bob.do("send", room=talk, text="are you there?")
    ada.do("send", room=rooms[0], text="hello")
    time.sleep(2)

    def targets() -> list[str]:
        with dial(relay.irc) as link:
            link.sendall(
                f"CAP REQ :batch draft/chathistory\r\nPASS {ada.token}\r\nNICK x\r\nUSER x 0 * :x\r\nCAP END\r\n".encode()
            )
            found = []
            for line in (Line(raw.decode().rstrip()) for raw in link.makefile("rb")):
                if line.verb in ("376", "422"):
                    time.sleep(2 if CONTROL else 0)
                    link.sendall(
                        b"CHATHISTORY TARGETS timestamp=2000-01-01T00:00:00.000Z timestamp=2100-01-01T00:00:00.000Z 50\r\nPING :x\r\n"
                    )
                elif line.verb in ("CHATHISTORY", "WARN", "FAIL"):
                    found.append(line.params[1])
                elif line.verb == "PONG":
                    return found
        raise ConnectionError("closed")

    answers = [targets() for _ in range(LOGINS)]
    print(*answers)
    empty = answers.count([])
    print(f"{empty} of {LOGINS} logins were told that no room and no talk has messages")
    sys.exit(empty > 0)
