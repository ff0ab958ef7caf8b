"""A file that cannot fit in its sender's quota must not use up the rest of it. Each piece tells the node the file's size.

A user with 3 MB left uploads 5 MB, which is refused, and 2.8 MB, which fits. The same file again is refused, and she writes
one word. --control: she uploads only the file that fits.
"""

import json
import os
import subprocess

from founded import network
from harness import binary, need
from leads_net import CONTROL, Person, finish, start

with network() as net:
    node = start(net, 3, edit=lambda text: text.replace("[ledger]\n", "[ledger]\nallowances = false\n"))[0]
    ada, file = Person(node, "ada"), net.folder / "plan.bin"
    room = ada.room("Garden")
    need(node.call("PUT", "/v1/users/ada/quota", json.dumps({"publish": 3_000_000}))[0] == 204, "set-up: no quota")

    def upload(size):
        file.write_bytes(os.urandom(size))
        command = [binary(), "room", "upload", room, file, "--api", node.api]
        return subprocess.run(command, env={**os.environ, "LEDGERPOST_TOKEN": ada.token}).returncode == 0

    sizes = [2_800_000] if CONTROL else [5_000_000, 2_800_000, 2_800_000]
    sent = [size for size in sizes if upload(size)]
    status, _ = ada.ask("send", room=room, text="sorry")
    finish((sent, status) == ([2_800_000], 200), f"she has sent {sent}, and the next message got {status}")
