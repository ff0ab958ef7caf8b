"""0.3.0 imported an export whose time of joining was edited to 2^63. After the upgrade, that account's own export is refused.

--control: the export is not edited.
"""

from founded import network, ready
from guards_rooms import from_text, to_text
from harness import need
from leads_net import CONTROL, Person, finish, old_relay, start
from talk import number

with network() as net:
    new, old = start(net, 3)[0], old_relay(net)
    eve, spare = Person(old, "eve"), Person(old, "spare")
    eve.room("Garden", kind="public")
    joined, body = number(eve.do("me")["rooms"][0]["read"]), from_text(eve.do("export")["account"])
    need(joined in body, "set-up: the export has another form")
    body = body[:32] + bytes(32) + body[64:].replace(joined, joined if CONTROL else number(2**63), 1)
    spare.do("import", account=to_text("account1", body))
    old.stop()
    old.program = None
    old.start()
    ready(old)
    status, _ = Person(new, "moved").insist("import", account=spare.do("export")["account"])
    finish(status == 200, f"the import of her next export gets {status}")
