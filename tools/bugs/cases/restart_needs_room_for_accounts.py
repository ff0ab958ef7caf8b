"""A node with room for each write should serve its rooms, and a restart should not change that.

A relay's folder is a small tmpfs, in namespaces of this script's own. It has less room free than accounts.db takes, and
serves. It is restarted, and one user then changes their name.
It shows in about half of the runs. With --control the relay is not restarted."""

import collections
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from ..drivers.disks import fill_up, small_disk
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import sh
from ..drivers.steps import CONTROL, assume, finish, need_own_namespaces, within

need_own_namespaces()
with OperatedNetwork() as net:
    net.stores()
    net.invite("home")
    (net.folder / "home").mkdir()
    small_disk(net.folder / "home", "64m")
    home = net.join("home", "home", None).start()
    try:
        assume(within(30, home.ready), "the relay did not start")
        users = [User(home, f"user{n}") for n in range(1200)]
        list(ThreadPoolExecutor(8).map(lambda it: it.do("me"), users))
        ada = users[0]
        room = ada.do("create", name="Garden", kind="public")["room"]
        time.sleep(3)
        home.stop()
        assume(within(30, home.start().ready), "the relay did not come back")
        ada.do("rename", name="Ada")
        time.sleep(3)
        fill_up(home.home, 400 << 10)
        ada.do("send", room=room, text="hello")
        if not CONTROL:
            home.stop()
            assume(within(30, home.start().ready), "the relay did not come back")
        print("rename:", users[1].ask("rename", name="Bob")[0])
        time.sleep(3)
        answers: Counter[tuple[str, int]] = collections.Counter()
        for _ in range(20):
            answers.update([("messages", ada.ask("messages", room=room)[0]), ("export", ada.ask("export")[0])])
            time.sleep(0.5)
        print(dict(answers), home.health())
        print(
            shutil.disk_usage(home.home).free >> 10,
            "KiB free; accounts.db has",
            (home.home / "accounts.db").stat().st_size >> 10,
        )
    finally:
        home.crash()
        sh(f"umount {home.home}")
refused = sum(count for (_, status), count in answers.items() if status != 200)
finish(not refused, f"{refused} of 40 reads by another user were refused")
