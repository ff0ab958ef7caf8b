"""`doctor` must fail for a stopped node whose files keep it from starting, and for a key that anybody can read.

Each fault is made alone, and then undone. With --control none is made.
"""

import shutil
import subprocess
from collections.abc import Callable

from ..drivers.backups import back_up
from ..drivers.network import HOST
from ..drivers.operators import OperatedNetwork
from ..drivers.people import User
from ..drivers.steps import CONTROL, assume, finish, say, within

with OperatedNetwork() as net:
    other = net.stores()[0]
    relay = net.node("relay")
    assume(net.all_ready(), "the relay is not ready")
    User(relay, "grace")
    relay.stop()
    home = relay.home
    make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout irc.key -out irc.pem"
    subprocess.run(make.split(), cwd=home, check=True, capture_output=True)
    with relay.config.open("a") as config:
        config.write(f'[irc]\nlisten = "{HOST}:6697"\ntls = {{ certificate = "irc.pem", key = "irc.key" }}\n')
    sound, missed = back_up(relay, "sound", data=True), []
    faults: dict[str, Callable[[], object]] = {
        "users.db cut short": lambda: (home / "users.db").write_text('{"form'),
        "another node's data": lambda: shutil.copytree(other.data, relay.data, dirs_exist_ok=True),
        "a missing certificate": (home / "irc.pem").unlink,
        "a bad admin_name": lambda: relay.edit("\n[api]\n", '\n[api]\nadmin_name = "Ada Lovelace"\n'),
        "a missing directory": lambda: relay.edit('\ndata = "data"', '\ndirectory = "stores.json"'),
        "a readable key": lambda: (home / "irc.key").chmod(0o644),
    }
    for name, fault in faults.items():
        shutil.rmtree(home)
        shutil.copytree(sound, home)
        if not CONTROL:
            fault()
        passes = relay.cli("doctor").returncode == 0
        relay.start()
        assume(within(20, lambda: not relay.running() or relay.health()[0]), "the node neither started nor failed")
        is_sound = relay.running() and not (home / "irc.key").stat().st_mode & 0o007
        say(f"{name}: doctor passes: {passes}; {relay.log().splitlines()[-1][:200]}")
        assume(is_sound or not CONTROL, "the sound node does not start")
        missed += [name] * (passes != is_sound)
        relay.stop()
    finish(not missed, f"doctor misjudges {len(missed)} of {len(faults)}: {missed}")
