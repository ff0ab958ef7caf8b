"""`tail` and `room tail` must outlast a short outage behind a proxy (commands.md: it resumes if the node restarts).

For 5 s the proxy answers 404 with a page of its own, as one that finds its containers by itself does while the node's restarts.
With `--portal` it answers 200, as a train's sign-in page does, and with `--password` 401.
 So must the Python and TypeScript clients. With `--control` it answers 502.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.people import UNLIMITED, Person
from ..drivers.programs import BINARY
from ..drivers.proxies import FrontProxy
from ..drivers.steps import CONTROL, need, within
from ..drivers.typescript import NODE

PYTHON = """
import os, sys, ledgerpost
for message in ledgerpost.Client(sys.argv[1], os.environ["LEDGERPOST_TOKEN"]).subscribe("general"):
    print(message, flush=True)
"""
PYTHON_ROOMS = """
import os, sys, ledgerpost
for updates in ledgerpost.Rooms(sys.argv[1], os.environ["LEDGERPOST_TOKEN"]).follow():
    print(updates, flush=True)
"""
TYPESCRIPT = """
const { Client } = await import("./src/client/index.ts");
const client = await Client.connect({ url: process.argv[1], token: process.env.LEDGERPOST_TOKEN });
for await (const message of await client.subscribe("general")) console.log(message.text);
"""
COMMANDS: dict[str, list[str | Path]] = {
    "tail": [BINARY, "tail", "general", "--api"],
    "room tail": [BINARY, "room", "tail", "--api"],
    "Python": [sys.executable, "-c", PYTHON],
    "Python's rooms": [sys.executable, "-c", PYTHON_ROOMS],
    "TypeScript": [*NODE, "--input-type=module", "-e", TYPESCRIPT],
}

with cluster("--nodes 3 --stores 3 --set ledger.allowances=false") as net, tempfile.TemporaryDirectory() as scratch:
    ada, bob = Person(net.nodes[0], "ada", rate=UNLIMITED), Person(net.nodes[1], "bob", rate=UNLIMITED)
    room = ada.do("create", name="Garden")["room"]
    bob.do("join", link=ada.do("link", room=room)["link"])
    proxy, tails = FrontProxy(bob.node.api), {}
    for name, command in COMMANDS.items():
        path = Path(scratch, name)
        tails[path] = subprocess.Popen(
            [*command, proxy.api],
            cwd="web",
            stdout=path.open("w"),
            stderr=subprocess.STDOUT,
            env={**os.environ, "LEDGERPOST_TOKEN": bob.token},
        )

    def say(text: str) -> None:
        need(ada.publish("general", text)[0] == 201, "set-up: a publish was refused")
        ada.do("send", room=room, text=text)

    def lacking(text: str) -> list[Path]:
        return [path for path in tails if text not in path.read_text()]

    try:

        def have_started() -> bool:
            say("first")
            time.sleep(1)
            return not lacking("first")

        need(within(30, have_started), "set-up: the tails did not start")
        proxy.cut(502 if CONTROL else 200 if "--portal" in sys.argv else 401 if "--password" in sys.argv else 404)
        say("meanwhile")
        time.sleep(5)
        proxy.mend()
        within(15, lambda: not lacking("meanwhile"))
        deaf = lacking("meanwhile")
        for path in deaf:
            print(f"{path.name}: exit {tails[path].poll()},", path.read_text().splitlines()[-1])
    finally:
        for tail in tails.values():
            tail.kill()
print(f"{len(deaf)} of {len(COMMANDS)} commands never showed the message from the outage")
sys.exit(len(deaf) > 0)
