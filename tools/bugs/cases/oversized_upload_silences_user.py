"""A file that cannot fit in its sender's quota must not use up the rest of it. Each piece tells the node the file's size.

A user with 3 MB left uploads 5 MB, which is refused, and 2.8 MB, which fits. The same file again is refused, and she writes
one word. --control: she uploads only the file that fits.
"""

import json
import os
import subprocess
from pathlib import Path

from ..drivers.network import Network
from ..drivers.people import Person
from ..drivers.programs import BINARY
from ..drivers.steps import CONTROL, finish, need

with Network() as net:
    node = net.start(3, edit=lambda text: text.replace("[ledger]\n", "[ledger]\nallowances = false\n"))[0]
    ada, file = Person(node, "ada"), net.folder / "plan.bin"
    room = ada.room("Garden")
    need(node.call("PUT", "/v1/users/ada/quota", json.dumps({"publish": 3_000_000}))[0] == 204, "set-up: no quota")

    def upload(size: int) -> bool:
        file.write_bytes(os.urandom(size))
        command: list[str | Path] = [BINARY, "room", "upload", room, file, "--api", node.api]
        return subprocess.run(command, env={**os.environ, "LEDGERPOST_TOKEN": ada.token}).returncode == 0

    sizes = [2_800_000] if CONTROL else [5_000_000, 2_800_000, 2_800_000]
    sent = [size for size in sizes if upload(size)]
    status, _ = ada.ask("send", room=room, text="sorry")
    finish((sent, status) == ([2_800_000], 200), f"she has sent {sent}, and the next message got {status}")
