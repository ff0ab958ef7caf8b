"""A revocation works on a full disk, and must not cost others their rooms.

The config's disk is full, and the data folder is on another. Rooms are served. The operator revokes a bot that has no account.
All rooms then get 503, also after a restart, until there is room. With --control nobody is revoked.
With --account the bot has an account.
"""

import sys
import time

from ..drivers.disks import fill_up, small_disk
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.programs import sh
from ..drivers.steps import CONTROL, assume, finish, need_own_namespaces, say, slept, within

need_own_namespaces()
with OperatedNetwork() as net:
    net.stores()
    net.invite("relay")
    small_disk(net.folder / "relay", "16m")
    relay = net.join("relay", "relay", None)
    (net.folder / "data").mkdir()
    relay.data.symlink_to(net.folder / "data")
    try:
        assume(within(60, relay.start().ready), "the relay did not start")
        grace = User(relay, "grace")
        room = grace.do("create", name="Hers")["room"]
        bot = User(relay, "bot")
        if "--account" in sys.argv:
            assume(bot.caught_up(), "the bot has no account")
        assume(net.all_ready(60) and grace.caught_up(), "the network is not ready")
        grace.texts(room, limit=100)
        file = relay.home / "accounts.db"
        assume(within(60, lambda: time.time() - file.stat().st_mtime > 10), "the node goes on writing accounts")
        fill_up(relay.home)

        def refusals() -> int:
            return sum(slept(0.3) and grace.ask("messages", room=room)[0] != 200 for _ in range(10))

        assume(not refusals(), "the full disk alone stops rooms")
        if not CONTROL:
            assume(relay.cli("user", "revoke", "bot").returncode == 0, "it was not revoked")
        refused = refusals()
        say(relay.health())
    finally:
        relay.crash()
        sh(f"umount {relay.home}")
finish(not refused, f"{refused} of 10 reads by another user were refused")
