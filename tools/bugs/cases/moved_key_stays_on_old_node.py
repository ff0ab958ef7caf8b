"""After a move, an account's old node must no longer write as that person. It has 5 s to hear, as of a removal."""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import finish, need, within

with Network() as net:
    old, new, _ = net.start(3)
    left, moved = Person(old, "ada"), Person(new, "ada")
    room = left.room("Garden")
    moved.do("import", account=left.do("export")["account"])
    need(
        within(30, lambda: moved.ask("send", room=room, text="I have moved", key="k")[0] == 200),
        "set-up: the room did not follow",
    )
    within(5, lambda: not left.do("me")["rooms"])
    status = left.insist("send", room=room, text="not from her")[0]
    finish(status != 200, f"after the move, a send as her through the old node gets {status}")
