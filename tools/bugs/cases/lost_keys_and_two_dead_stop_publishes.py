"""With two of five keepers down, a node that has lost its data folder refuses every publish with a key (P47).

A relay comes back with an empty data folder, and then two stores die. Publishes with no key are acknowledged. Those with
keys that were never used get `503`, until a store returns or the node has run for 10 minutes.

--control keeps the data folder.

Cause: `read_sent` in crates/sessions/src/lost_keys.rs needs whole pages, and so four keepers, where a publish needs three.
"""

import shutil
import time

from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, finish, within

with Network() as net:
    *stores, relay = net.start(5, 1)
    assume(relay.publish("general", "first", "first")[0] == 201, "the first publish was refused")
    relay.crash()
    if not CONTROL:
        shutil.rmtree(relay.data)
    assume(within(40, relay.start().ready), "the relay did not come back")
    time.sleep(3)
    for store in stores[3:]:
        store.crash()
    assume(within(30, lambda: relay.publish("general", "plain")[0] == 201, step=1), "plain publishes are refused")
    is_taken = within(30, lambda: relay.publish("general", "keyed", "new")[0] == 201, step=1)
    finish(is_taken, f"a publish with a new key is {'acknowledged' if is_taken else 'refused for 30 s'}")
