"""`admin-token` and `backup` must not report success for what they have not done.

The config has `api.token`, which has leaked, and keeps the node's key in another folder. With --control it does neither."""

import time

from ..drivers.operators import OperatedNetwork
from ..drivers.steps import CONTROL, assume, finish, within

with OperatedNetwork() as net:
    net.stores()
    home = net.node("home")
    assume(net.all_ready(), "the relay is not ready")
    home.stop()
    key, backup = (home.home / "node.key").read_bytes(), net.folder / "backup"
    if not CONTROL:
        home.edit("\n[api]\n", f'\n[api]\ntoken = "{home.token}"\n')
        home.edit('"node.key"', f'"{(home.home / "node.key").rename(net.folder / "home.key")}"')
    assume(within(30, home.start().ready), "it did not come back")
    assume(home.cli("backup", backup).returncode == 0, "no backup")
    has_key = any(it.is_file() and it.read_bytes() == key for it in backup.rglob("*"))
    is_replaced = home.cli("admin-token").returncode == 0
    time.sleep(7)
    is_wrong = is_replaced and home.call("GET", "/v1/users")[0] != 401
    finish(not is_wrong and has_key, f"the backup has the key: {has_key}; a replaced token works: {is_wrong}")
