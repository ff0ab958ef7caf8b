"""An acknowledged message can be fetched, and the clients keep that promise.

A topic has 50 messages of 30 KB. Over a steady line of 0.5 Mbit/s, `ledgerpost history` and TypeScript's `history` give the page up after
12 s, while its bytes are coming, and say that the node cannot be reached. Each retry does the same. With --control the line has 2 Mbit/s.
It needs `npm ci` in web/.
"""

import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from ..drivers.cluster import cluster
from ..drivers.history import fill
from ..drivers.people import User
from ..drivers.programs import BINARY
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, each
from ..drivers.typescript import WEB, client_env, typescript_program

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
await client.history("t").then((page) => page.messages.forEach((it) => console.log(it.id)), (error) => console.error(error.message));
process.exit();
"""
rate = 250_000 if CONTROL else 62_500
with cluster("--nodes 4 --stores 3 --set ledger.allowances=false") as net, tempfile.TemporaryDirectory() as scratch:
    [relay] = net.relays
    fill([relay], ["t"], 50, 30_000)
    commands: dict[str, list[str | Path]] = {
        "rust": [BINARY, "history", "t"],
        "typescript": typescript_program(scratch, PROGRAM),
    }

    def run(name: str) -> tuple[str, int, Any]:
        env = client_env(Proxy(relay.api, rate).url, User(relay, name).token)
        done = subprocess.run(commands[name], cwd=WEB, env=env, capture_output=True, text=True, timeout=120)
        return name, len(done.stdout.splitlines()), done.stderr.strip()[:50]

    results = each(run, commands)
    print("; ".join(f"{name}: {count or error}" for name, count, error in results))
    sys.exit(not all(count for _, count, _ in results))
