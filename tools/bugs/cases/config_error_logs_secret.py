"""A mistake in the config must put no token and no topic's name, which is its key, in the log.

A token of digits lacks its quotes, or a blocked topic its brackets. With --control both have them.
"""

import signal
import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, finish

LINES = {
    "739184620517394": ("token = {}", 'token = "{}"'),
    "board-7f3a9c41d2": ('blocked.topics = "{}"', 'blocked.topics = ["{}"]'),
}
with OperatedNetwork() as net:
    store = net.stores()[0]
    sound = store.config.read_text()
    for secret, forms in LINES.items():
        line = forms[CONTROL].format(secret)
        store.config.write_text(sound.replace("\n[api]\n", f"\n[api]\n{line}\n"))
        store.child.send_signal(signal.SIGHUP)
        time.sleep(1)
    logged = sum(secret in store.log() for secret in LINES)
    finish(not logged, f"{logged} of 2 secrets are in the log")
