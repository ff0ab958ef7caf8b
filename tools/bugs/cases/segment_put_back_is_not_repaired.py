"""Messages in a segment that is put back on one store must get three copies again, and be in whole pages.

Three stores start without their segment, and refuse reads. As the manual says, the operator who has the file puts it back,
and the two whose files are gone run `give-up`. The messages keep one copy, and whole pages lack many of them.
With --control the first store is stopped while its file is put back.
"""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    first, *others = everyone = net.stores()
    assume(net.fill(200, topics=16) == {201: 200}, "publishes were refused")
    time.sleep(2)
    for store in everyone:
        store.stop()
    segments = {store: max((store.data / "log").glob("*.log")) for store in everyone}
    for store, segment in segments.items():
        segment.rename(store.home / "away")
        store.start()
    assume(within(30, lambda: all("refusing reads" in str(it.health()) for it in everyone)), "reads are not refused")
    time.sleep(20)
    if CONTROL:
        first.stop()
    (first.home / "away").rename(segments[first])
    if CONTROL:
        first.start()
    assume(within(60, first.ready), "the store did not take its file up")
    within(30, lambda: net.copies() == {3: 200}, step=1)
    say("messages by their copies:", net.copies())
    for store in others:
        store.cli("give-up", store.id)
    assume(net.all_ready(), "the stores did not become ready")
    within(30, lambda: net.copies() == {3: 200}, step=1)
    short, (holes, _) = 200 - net.copies().get(3, 0), net.read()
    finish(not short and not holes, f"{short} of 200 messages lack three copies; holes in whole pages: {dict(holes)}")
