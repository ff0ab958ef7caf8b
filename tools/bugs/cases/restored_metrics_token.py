"""A restored config whose `api.token` had been replaced revives its metrics token for good.

The metrics token leaks. As the manual says, the operator replaces the admin token, here `api.token`, and the old metrics token gets 401.
A backup from before is then restored with an empty data folder and no marks, as on a new machine. The node reads its revocations and
refuses the old admin token, but the leaked metrics token reads /metrics again.

--control keeps the admin token in `admin.token`.
"""

import shutil
import signal
import time

from ..drivers.backups import back_up
from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    net.invite("relay")
    relay, is_inline = net.join("relay", "relay", None), not CONTROL
    if is_inline:
        relay.edit("\n[api]\n", f'\n[api]\ntoken = "{relay.token}"\n')
    assume(within(30, relay.start().ready), "the relay is not ready")
    leaked = relay.cli("metrics-token").stdout.strip()

    def scrape() -> int:
        return relay.call("GET", "/metrics", token=leaked)[0]

    assume(scrape() == 200, "the metrics token does not work")
    relay.stop()
    backup = back_up(relay, "backup")
    assume(within(30, relay.start().ready), "the relay did not come back")
    relay.edit(relay.token, relay.token[::-1]) if is_inline else (relay.home / "admin.token").unlink()
    relay.child.send_signal(signal.SIGHUP)
    assume(within(10, lambda: scrape() == 401), "the token was not replaced")
    time.sleep(2)
    relay.stop()

    shutil.rmtree(relay.home)
    shutil.copytree(backup, relay.home)
    relay.start()
    assume(within(30, lambda: relay.call("GET", "/v1/status")[0] == 401), "the old admin token is not refused")
    time.sleep(10)
    finish(scrape() != 200, f"10 s after the node has read its revocations, the leaked metrics token gets {scrape()}")
