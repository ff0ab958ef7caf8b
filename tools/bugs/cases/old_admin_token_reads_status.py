"""A replaced admin token that a restore brings back reads the node's peers for as long as the stores are out of reach.

--control: the stores stay up, so the node reads its revocations.
"""

import secrets
import shutil
import signal

from ..drivers.api import Api
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.steps import CONTROL, finish, need, within

with Network() as net:
    *stores, relay = net.start(3, 1)
    backup = shutil.copytree(relay.home, net.folder / "backup", ignore=shutil.ignore_patterns("data"))
    admin = Api(relay.api, secrets.token_hex(24))
    (relay.home / "admin.token").write_text(admin.token)
    relay.child.send_signal(signal.SIGHUP)
    need(within(30, lambda: relay.call("GET", "/v1/peers")[0] == 401), "set-up: the token was not replaced")
    need(within(30, lambda: not admin.status()["revocations_owed"]), "set-up: the revocation was not published")
    for node in [relay] if CONTROL else net.nodes:
        node.stop()
    relay.home, relay.config = backup, backup / "node.toml"
    relay.start()
    need(within(30, lambda: relay.call("GET", "/v1/health")[0]), "set-up: the restored node did not start")
    if CONTROL:
        ready(relay)
    code = relay.call("GET", "/v1/peers")[0]
    finish(code != 200, f"after the restore, the replaced admin token gets {code}")
