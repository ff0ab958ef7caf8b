"""The command line says "removed" of a private room that its user has left on another node of hers."""

from founded import network
from harness import ledgerpost, need, within
from leads_net import Person, finish, start

with network() as net:
    first, second, _ = start(net, 3)
    ada, bob, moved = Person(first, "ada"), Person(first, "admin", first.token), Person(second, "bob")
    room = ada.room("Garden", bob)
    moved.do("import", account=bob.do("export")["account"], keep=True)
    need(within(30, lambda: moved.ask("messages", room=room)[0] == 200), "set-up: the room did not follow")
    moved.do("leave", room=room)
    need(within(30, lambda: not any(it["role"] for it in bob.do("me")["rooms"])), "set-up: the leave did not arrive")
    said = ledgerpost("room", "--config", first.config, "me").stdout
    finish("removed" not in said, f"after the leave, the last line of `room me` is: {said.splitlines()[-1]}")
