"""After an invitation is restored from its backup, its next invitee's store is never listed, and a later invitee cannot be revoked.

The founder backs her invitation up, as the manual asks, and later invites Dan, who runs a store. She restores the backup. `invite`, though it
is given her running node's config, hands Eve the serials that Dan has, and says nothing. Eve's store stays unready, and its health suggests
giving up Dan's. `revoke dan` says that he was never invited, and no command can name him.

--unused has Dan start his store only after Eve is invited. Without that, and with --new-machine, the notes beside the invitation are lost too.
--control makes the backup after Dan's invitation.
"""

import re
import shutil
import sys
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    a, _, _ = net.stores()
    file = net.folder / "founder.json"
    backup = file.read_bytes()
    net.invite("dan")
    if "--unused" not in sys.argv:
        assume(net.add_store("dan").ready(), "Dan's store is not ready")
        time.sleep(5)
    if CONTROL:
        backup = file.read_bytes()
    file.write_bytes(backup)
    if "--unused" not in sys.argv or "--new-machine" in sys.argv:
        shutil.rmtree(f"{file}.uses", ignore_errors=True)
    net.invite("eve", "--config", a.config)
    if "--unused" in sys.argv:
        assume(net.add_store("dan").ready(), "Dan's store is not ready")
    eve = net.add_store("eve", wait=0)
    is_ready = within(40, eve.ready)
    say("Eve's health:", eve.health())
    revoked = a.cli("revoke", "dan", "--from", file)
    if offered := re.search(r"unnamed-\w+", revoked.stderr):
        revoked = a.cli("revoke", offered[0], "--from", file)
    finish(
        is_ready and revoked.returncode == 0,
        f"Eve's store is {'ready' if is_ready else 'not listed after 40 s'}; `revoke dan` exits with {revoked.returncode}",
    )
