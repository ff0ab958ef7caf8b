"""After a lost data folder, a key that lapsed long ago swallows a new message with the same payload (P19).

A job publishes "backup done" every hour with the key "backup". In between, its relay loses its data folder. The second
publish gets `201` with the id and time of the first, and history has no new message. A new stream gets the old one.

The hour passes by a step of all clocks. --wait lets the key lapse in real time, and --control uses another key.

Cause: `read_sent` in crates/sessions/src/lost_keys.rs stops paging at the time of retries, but keeps all of its last
page, however old.
"""

import shutil
import sys
import time

from ..drivers.clocks import Clock
from ..drivers.history import whole
from ..drivers.network import Network
from ..drivers.steps import CONTROL, assume, finish, say, within

with Network() as net:
    clock = Clock(net.folder)
    *stores, relay = net.start(3, 1, env=clock.env)
    status, first = relay.publish("jobs", "backup done", "backup")
    assume(status == 201, f"the first publish got {status} {first}")
    if "--wait" in sys.argv:
        time.sleep(615)
    else:
        clock.set(3600)
        time.sleep(5)
    relay.crash()
    shutil.rmtree(relay.data)
    assume(within(40, relay.start().ready), "the relay did not come back")
    live = stores[0].listen("jobs")
    time.sleep(3)
    key = "another" if CONTROL else "backup"
    assume(within(30, lambda: relay.publish("jobs", "backup done", key)[0] == 201, step=1), "it is still refused")
    say(first, relay.publish("jobs", "backup done", key))
    time.sleep(3)
    say(live)
    stored = len(whole(stores, "jobs"))
    finish(stored == 2, f"of two publishes that were acknowledged long apart, history has {stored}")
