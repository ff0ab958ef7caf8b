"""One bad sector under a last copy stops the refill of all other messages, and the whole group refuses everything for good.

Three stores hold 240 messages. Two lose their disks, and start with empty ones. The third has one 4 KiB sector that gives EIO, under one message.
The other 239 read well, so they must get three copies again, and publishes and other topics must be served. The refill stops at the
first batch with that message, for as long as the sector is bad. Health advises `give-up`, after which the two go on without the readable rest.

--control: the sector reads as zeros, in place of failing. The stores may then ask for `give-up`, and get it.
"""

import shutil
import sys
import time

from ..drivers.disks import spoil, with_sectors
from ..drivers.network import Network
from ..drivers.node import ready
from ..drivers.programs import ledgerpost
from ..drivers.steps import CONTROL, need, within

with Network(("ledger", "allowances = false"), bootstraps=3) as net:
    stores = [with_sectors(net, net.add("100MB")) for _ in range(3)]
    for store in stores:
        store.start()
        time.sleep(0.5)
    ready(*stores)
    last, *emptied = stores
    for number in range(240):
        need(
            within(20, lambda: last.publish(f"t{number % 6}", "x" * 30_000, key=str(number))[0] == 201),
            "set-up: no publish",
        )
    time.sleep(3)
    for store in emptied:
        store.power_cut()
        shutil.rmtree(store.data)
    segment = min(last.data.glob("log/*.log"))
    if CONTROL:
        with open(segment, "r+b") as file:
            file.seek(100 * 4096)
            file.write(bytes(4096))
    else:
        spoil(last, segment, [100])
    for store in emptied:
        store.start()

    def held() -> list[int]:
        return [it.status().get("store", {}).get("log", {}).get("messages", 0) for it in emptied]

    def is_well() -> bool:
        return min(held()) >= 238 and last.publish("new", "hello")[0] == 201

    if within(70, is_well):
        print("the emptied stores hold", held(), "and publishes are acknowledged")
        sys.exit(0)
    for store in stores:
        print(store.name, store.health()[1])
        done = ledgerpost("give-up", last.id, "--config", store.config)
        print("  give-up:", (done.stdout + done.stderr).strip())
    if not within(15, is_well):
        sys.exit(
            f"after 85 s the emptied stores hold {held()} of 239 readable messages, and a publish gets {last.publish('new', 'hello')[0]}"
        )
    sys.exit("the refill stood still until give-up")
