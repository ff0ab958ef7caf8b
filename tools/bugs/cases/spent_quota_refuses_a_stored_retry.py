"""The retry of a stored message is refused for the quota that this very message has spent.

Ada's send with a `key` is stored, and takes her past her quota. Its retry, as after a lost answer, needs no publish, and
0.5.0 answers it with the message. Now it gets `429 over_quota`, "this try was not sent", until the quota is renewed.

rooms.md: a retry with the same `key` is the same message.
The cause is the check of `call.publishes()` in crates/chat/src/front/caller.rs, which comes before the key is looked up.

--control: her quota is not spent.
"""

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.steps import CONTROL, assume, finish

with Network() as net:
    *_, relay = net.start(3, 1)
    ada = Person(relay, "ada")
    room = ada.room("Garden")
    quota = "1MB" if CONTROL else "30kB"
    assume(relay.cli("user", "quota", "ada", "--publish", quota).returncode == 0, "no quota was set")
    for number in range(5):
        fields = {"room": room, "text": "x" * 12_000, "key": str(number)}
        status, sent = ada.ask("send", **fields)
        if status != 200:
            assume(number, "no message was stored")
            break
        status, again = ada.ask("send", **fields)
        if again.get("id") != sent["id"]:
            finish(False, f"the retry of a stored message got {status} {again.get('error')}")
    finish(True, "each retry got its message")
