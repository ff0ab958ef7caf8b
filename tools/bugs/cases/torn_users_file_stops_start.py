"""A power cut during `add_device` leaves a `users.json` with which the node never starts again.

A change is a line at the file's end, and a torn one is meant to be ignored, since it was never confirmed. Here the line crosses from one
page of 4 KiB into the next, its sync does not succeed, and the power fails when only the first page has reached the disk. The device's name
is in Japanese, and the page ends inside a letter. No synced byte changes.

--hole: any name will do, if only the second page has reached the disk. --control: as the first, with a name in ASCII.
"""

import json
import sys

from disks_net import SYNCS, Disk
from founded import network
from harness import need, within
from leads_net import CONTROL, Person, finish, start
from room import enter

PAGE, HOLE = 4096, "--hole" in sys.argv
enter()
with network() as net:
    disk = Disk(net)
    store = start(net, 3, env=disk.env)[2]
    users, ann = store.home / "users.json", Person(store, "ann")
    name = "x" * 60 if CONTROL or HOLE else "わたしのけいたいでんわ" * 2

    # Other users are added until the device's name will lie across the end of a page.
    before = users.stat().st_size
    ann.do("add_device", name=name)
    offset = users.read_bytes().index(name.encode(), before) - before
    ann.do("revoke_device", name=name)
    for number in range(5000):
        within_name = -(users.stat().st_size + offset) % PAGE
        if within_name < 60 and within_name % 3:
            break
        need(store.call("POST", "/v1/users", json.dumps({"name": f"user{number}"}))[0] == 201, "set-up: no user")

    synced = users.read_bytes()
    disk.fail(SYNCS, users)
    need(ann.ask("add_device", name=name)[0] == 503, "set-up: the sync did not fail")
    store.kill()
    disk.mend()
    end = len(synced) + offset + within_name
    need(users.read_bytes().startswith(synced) and users.stat().st_size > end, "set-up: the line does not cross a page")
    with open(users, "r+b") as file:
        file.seek(len(synced))
        file.write(bytes(end - len(synced))) if HOLE else file.truncate(end)

    store.start()
    serves = (
        within(20, lambda: store.child.poll() is not None or ann.ask("me")[0] == 200) and store.child.poll() is None
    )
    finish(
        serves,
        "the node serves its users again" if serves else f"the node does not start: {store.log().splitlines()[-1]}",
    )
