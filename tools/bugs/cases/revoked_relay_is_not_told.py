"""The operator of a revoked relay is never told so, and `doctor` says that it "is a member".

None of its users can send in any room. Yet `doctor` prints "ok identity ... is a member of net" and exits with 0, health is
200 with no warning, and neither `status` nor the log has the word "revoked" (`status` only adds "as a stranger" to the role).
With many users, both then blame a debt and advise checking the disk and the links. The node knows (`is_revoked` in
mesh/src/health.rs), but says so only for a store; doctor/files.rs goes by the credential's file alone.

--control: the revoked node is a store.
"""

import json
import sys
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.programs import ledgerpost, run
from ..drivers.steps import CONTROL, need, within

with Network() as net:
    stores = net.grow(*["1GB"] * 3)
    node = net.add("1GB" if CONTROL else None, "eve").start()
    ready(node)
    run("revoke", "eve", "--from", net.folder / "founder.json", "--config", stores[0].config)
    need(within(30, lambda: node.status().get("member") is False), "set-up: the node did not hear of its revocation")
    time.sleep(5)
    doctor = ledgerpost("doctor", "--config", node.config)
    said = {
        "doctor": doctor.stdout,
        "status": ledgerpost("status", "--config", node.config).stdout,
        "health": json.dumps(node.call("GET", "/v1/health")[1]),
    }
    telling = [name for name, text in said.items() if "revoked" in text]
    print(next(line for line in doctor.stdout.splitlines() if "identity" in line))
    print(
        f"{len(telling)} of doctor, status and health say that the node is revoked; doctor exited with {doctor.returncode}"
    )
    sys.exit(not {"doctor", "status"} <= set(telling))
