"""After a lost data folder, a keyed retry is a second message if others have since published a few MB in its topic.

README, "Retries", lists when such a retry can double: its first try is not in history yet, or the loss was a restore with a
reboot. This is neither.
Cause: `MAX_BYTES` in crates/sessions/src/lost_keys.rs ends the search, and the key then counts as new.

--control: the later messages are small.
"""

import shutil

from ..drivers.history import fill, whole
from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    *stores, relay = net.start(3, 1, irc=False)
    assume(within(30, lambda: relay.publish("jobs", "pay 5", "one")[0] == 201), "the first publish was refused")
    fill(stores, ["jobs"], 90, 40 if CONTROL else 60_000)
    relay.crash()
    shutil.rmtree(relay.data)
    assume(within(40, relay.start().ready), "the relay did not come back")
    assume(within(30, lambda: relay.publish("jobs", "pay 5", "one")[0] == 201, step=1), "the retry is still refused")
    copies = sum(it["text"] == "pay 5" for it in whole(stores, "jobs"))
    finish(copies == 1, f"history has the keyed message {copies} times")
