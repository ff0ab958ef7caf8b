"""The command line must move a file over a line of 0.5 Mbit/s to its node, as the Python package does.

The Rust client gives each call 12 s in all, transfer included (`in_time` in client/src/endpoint.rs), however steadily its
bytes flow. It also has 16 pieces under way at once whatever the line (`PIECES_AT_ONCE` in client/src/chat.rs). So all 16 run out
of time together, again and again. The nodes' own links are fast.
With --control the Python package does the same over the same line.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import BINARY, python_client
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, each

RATE, SIZE, PATIENCE = 62_500, 1_500_000, 100
is_control = CONTROL
lp = python_client() if is_control else None

with cluster("--nodes 4 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    relay = net.relays[0]
    ada = User(relay, "ada", pace=PATIENT)
    files = shared_room(ada)
    data, path = os.urandom(SIZE), Path(scratch) / "plan.pdf"
    path.write_bytes(data)

    def command(user: User, line: str, *args: str | Path) -> subprocess.Popen[bytes]:
        env = {**os.environ, "LEDGERPOST_API": line, "LEDGERPOST_TOKEN": user.token}
        return subprocess.Popen([BINARY, "room", *args], env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def outcome(*args: str | Path) -> str:
        start, child = time.monotonic(), command(ada, Proxy(relay.api, RATE).url, *args)
        try:
            problem = child.communicate(timeout=PATIENCE)[1].decode().strip()
        except subprocess.TimeoutExpired:
            child.kill()
            return f"has not ended after {PATIENCE} s"
        return "works" if child.returncode == 0 else f"fails after {time.monotonic() - start:.0f} s ({problem})"

    stored = json.loads(command(ada, relay.api, "upload", files, path, "--json").communicate()[0])

    def upload() -> str:
        if not is_control:
            return outcome("upload", files, path)
        assert lp
        return lp.send_file(lp.Rooms(Proxy(relay.api, RATE).url, ada.token), files, data, name="plan.pdf") and "works"

    def download() -> str:
        if not is_control:
            return outcome("download", files, stored["id"], "-")
        assert lp
        message = lp.Rooms(relay.api, ada.token).messages(files, around=stored["id"], limit=1).messages[0]
        return "works" if lp.fetch_file(lp.Rooms(Proxy(relay.api, RATE).url, ada.token), message) == data else "differs"

    results = each(lambda work: work(), [upload, download])
    print("at 0.5 Mbit/s, an upload of 1.5 MB {}; its download {}".format(*results))
    sys.exit(set(results) != {"works"})
