"""Four stores. The disk of one hangs. Two others are stopped and moved to new machines, and a message is
acknowledged. Then the new machines and the third store go down, the hung one is restarted, and the two are started
on their old machines again. No key ever runs in two places at once. Those three must refuse a page, or have the
message in it, but they give a whole page without it.

--failing has the syncs fail with ENOSPC in place of hanging. --control lets the disk work."""

import struct
import sys
import time

from ..drivers.network import Network
from ..drivers.programs import library
from ..drivers.steps import CONTROL, need, within

with Network() as net:
    a, b, c, sick = net.grow(*["1GB"] * 4)
    machine = net.folder / "machine"
    machine.write_bytes(bytes(24))
    shim = library(net.folder, "machine.c")
    time.sleep(10)
    sick.restart({"LD_PRELOAD": shim, "MACHINE": str(machine)})
    need(within(30, lambda: a.publish("t", "first")[0] == 201), "set-up: no publish")
    time.sleep(15)

    with open(machine, "r+b") as file:
        file.write(struct.pack("qqq", 0, 0, 28) if "--failing" in sys.argv else struct.pack("qq", 0, not CONTROL))
    for store in (a, b):
        store.child.terminate()
    a.stop()
    b.stop()
    moved = [net.move(a, "new-a"), net.move(b, "new-b")]
    for store in moved:
        store.start()
    need(within(90, lambda: c.publish("t", "second", key="k")[0] == 201), "set-up: the moved stores took no publish")

    for store in (*moved, c):
        store.child.terminate()
    for store in (*moved, c):
        store.stop()
    sick.kill()
    for store in (a, b, sick):
        store.start()
    pages: list[list[str]] = []

    def has_hole() -> bool:
        for store in (a, b, sick):
            status, page = store.page("t")
            if status == 200 and page["complete"]:
                pages.append([it["text"] for it in page["messages"]])
        return any("second" not in it for it in pages)

    holed = within(30, has_hole)
    print(f"a whole page has {pages[-1]}" if pages else "every page is refused")
    print(f"{sum('second' not in it for it in pages)} of {len(pages)} whole pages lack an acknowledged message")
    sys.exit(holed)
