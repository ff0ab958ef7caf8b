"""The command line says "removed" of a private room that its user has left on another node of hers."""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.programs import ledgerpost
from ..drivers.steps import finish, need, within

with Network() as net:
    first, second, _ = net.start(3)
    ada, bob, moved = Person(first, "ada"), Person(first, "admin", first.token), Person(second, "bob")
    room = ada.room("Garden", bob)
    moved.do("import", account=bob.do("export")["account"], keep=True)
    need(within(30, lambda: moved.ask("messages", room=room)[0] == 200), "set-up: the room did not follow")
    moved.do("leave", room=room)
    need(within(30, lambda: not any(it["role"] for it in bob.do("me")["rooms"])), "set-up: the leave did not arrive")
    said = ledgerpost("room", "--config", first.config, "me").stdout
    finish("removed" not in said, f"after the leave, the last line of `room me` is: {said.splitlines()[-1]}")
