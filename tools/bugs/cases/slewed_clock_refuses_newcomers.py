"""Once a node's clock has gained on the keepers', it refuses every new subscriber of a busy topic, in calm and for good.

1. A relay's wall clock is 9 s slow. One user follows a topic that has five messages a second.
2. The machine's time service slews the clock until it is right, as chrony does. That speeds up CLOCK_BOOTTIME too.
3. 20 s later the first user gets each message at once, and each new subscriber waits 8 s and gets 503.

A crystal that is 20 ppm fast does the same in five days, and from 14 hours on it makes each newcomer wait for over a second.

Promise: in calm, honest requests are served (P46), and a node with a wrong clock recovers (P56).
Cause: `keepers_clock` (crates/mesh/src/streams/follow/follower.rs) goes by this node's own rate, and `Sighting::note` never
takes it back. So `mark_for_joining` takes a current feed for one that is 9 s behind.

--control: the clock stays slow.
"""

import struct
import time

from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.programs import library
from ..drivers.steps import CONTROL, assume, background, finish, say, within

BEHIND, SLEWING, CALM = 9, 12 * 9, 20

with Network() as net:
    *stores, writer = net.start(5, 1, irc=False)
    slew = net.folder / "slew"
    slew.write_bytes(struct.pack("qq", BEHIND * 10**9, 0))
    reader = net.launch("reader", irc=False, env={"LD_PRELOAD": library(net.folder, "slew.c"), "SLEW": str(slew)})
    ready(reader)
    heard = reader.listen("t")

    def chat() -> None:
        while True:
            writer.publish("t", "hello")
            time.sleep(0.2)

    def subscribe() -> int:
        began = time.monotonic()
        status = reader.try_to_listen("t")[0]
        say(f"a new subscriber gets {status} after {time.monotonic() - began:.1f} s")
        return status

    background(chat)
    assume(within(30, lambda: len(heard) > 10) and subscribe() == 200, "the stream did not begin")
    with slew.open("r+b") as file:
        file.write(struct.pack("qq", BEHIND * 10**9, 0 if CONTROL else time.monotonic_ns()))
    end = time.monotonic() + SLEWING + CALM
    while time.monotonic() < end - 25:
        time.sleep(15)
        subscribe()
    time.sleep(max(0, end - time.monotonic()))
    assume(writer.publish("t", "mark")[0] == 201, "a publish was refused")
    assume(within(1, lambda: any(it["text"] == "mark" for it in heard)), "the first stream is late")
    refused = sum(subscribe() != 200 for _ in range(3))
    finish(not refused, f"{refused} of 3 new subscribers were refused, beside a stream that is current")
