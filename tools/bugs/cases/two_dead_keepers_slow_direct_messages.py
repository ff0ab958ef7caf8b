"""Two keepers that are down cost a publish nothing (P47), nor did they a direct message in 0.5.0.

Two of five stores die. Long after that Ada writes ten direct messages, one after the other, as an IRC client does. Each takes
over a second. Cause: `is_read_for` in crates/rooms/src/driver/jobs.rs has each wait for a whole read of the log, which
cannot succeed, though the last has just failed. With --control no store dies.
"""

import statistics
import time

from ..drivers.network import Network
from ..drivers.people import UNLIMITED, Person
from ..drivers.steps import CONTROL, finish

with Network() as net:
    *stores, here, there = net.start(5, 2, rtt="40ms", irc=False)
    ada, bob = Person(here, "ada", rate=UNLIMITED), Person(there, "bob")
    room = ada.do("direct", who=bob.id)["room"]
    bob.accept(room)
    for store in [] if CONTROL else stores[:2]:
        store.crash()
        time.sleep(8)
    time.sleep(12)

    def seconds(number: int) -> float:
        start = time.monotonic()
        ada.do("send", room=room, text=f"line {number}")
        return time.monotonic() - start

    times = [seconds(it) for it in range(10)]
    print(*(f"{it:.2f}" for it in times))
typical = statistics.median(times)
finish(typical < 0.6, f"a direct message takes {typical:.2f} s")
