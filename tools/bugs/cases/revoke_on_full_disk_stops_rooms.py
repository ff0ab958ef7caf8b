"""A revocation works on a full disk, and must not cost others their rooms.

The config's disk is full, and the data folder is on another. Rooms are served. The operator revokes a bot that has no account.
All rooms then get 503, also after a restart, until there is room. With --control nobody is revoked.
With --account the bot has an account.
"""

import sys
import time

from operator_rooms import User, need, stores, verdict
from ops import network, say, within
from room import enter, fill_up, sh, small_disk

enter()
with network() as net:
    stores(net)
    net.invite("relay")
    small_disk(net.folder / "relay", "16m")
    relay = net.join("relay", "relay", None)
    (net.folder / "data").mkdir()
    relay.data.symlink_to(net.folder / "data")
    try:
        need(within(60, relay.start().ready), "the relay did not start")
        grace = User(relay, "grace")
        room = grace.do("create", name="Hers")["room"]
        bot = User(relay, "bot")
        if "--account" in sys.argv:
            need(bot.caught_up(), "the bot has no account")
        need(net.all_ready(60) and grace.caught_up(), "the network is not ready")
        grace.texts(room)
        file = relay.home / "accounts.db"
        need(within(60, lambda: time.time() - file.stat().st_mtime > 10), "the node goes on writing accounts")
        fill_up(relay.home)

        def refusals():
            return sum(time.sleep(0.3) or grace.ask("messages", room=room)[0] != 200 for _ in range(10))

        need(not refusals(), "the full disk alone stops rooms")
        if "--control" not in sys.argv:
            need(relay.cli("user", "revoke", "bot").returncode == 0, "it was not revoked")
        refused = refusals()
        say(relay.health())
    finally:
        relay.kill()
        sh(f"umount {relay.home}")
verdict(refused, f"{refused} of 10 reads by another user were refused")
