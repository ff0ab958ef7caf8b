"""0.3.0 imported an export whose time of joining was edited to 2^63. After the upgrade, that account's own export is refused.

--control: the export is not edited.
"""

from ..drivers.exports import from_text, to_text
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.people import Person
from ..drivers.postcard import num
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    new, old = net.start_mixed(1)[-1], net.old_relay()
    eve, spare = Person(old, "eve"), Person(old, "spare")
    eve.room("Garden", kind="public")
    joined, body = num(eve.do("me")["rooms"][0]["read"]), from_text(eve.do("export")["account"])
    need(joined in body, "set-up: the export has another form")
    body = body[:32] + bytes(32) + body[64:].replace(joined, joined if CONTROL else num(2**63), 1)
    spare.do("import", account=to_text("account1", body))
    old.stop()
    old.program = BINARY
    old.start()
    ready(old)
    status, _ = Person(new, "moved").insist("import", account=spare.do("export")["account"])
    finish(status == 200, f"the import of her next export gets {status}")
