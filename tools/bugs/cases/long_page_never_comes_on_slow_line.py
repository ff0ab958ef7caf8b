"""An acknowledged message can be fetched, and the clients keep that promise.

A topic has 50 messages of 30 KB. Over a steady line of 0.5 Mbit/s, `ledgerpost history` and TypeScript's `history` give the page up after
12 s, while its bytes are coming, and say that the node cannot be reached. Each retry does the same. With --control the line has 2 Mbit/s.
It needs `npm ci` in web/.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from clients_net import Proxy
from harness import binary, cluster, each, fill, need
from talk import add_user

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
await client.history("t").then((page) => page.messages.forEach((it) => console.log(it.id)), (error) => console.error(error.message));
process.exit();
"""
web, rate = Path.cwd() / "web", 250_000 if "--control" in sys.argv else 62_500
need((web / "node_modules" / "tsx").exists(), "set-up: run npm ci in web/")
with cluster("--nodes 4 --stores 3 --set ledger.allowances=false") as net, tempfile.TemporaryDirectory() as scratch:
    [relay] = net.relays
    fill([relay], ["t"], 50, 30_000)
    (program := Path(scratch) / "read.mjs").write_text(PROGRAM)
    commands = {
        "rust": [binary(), "history", "t"],
        "typescript": [
            "node",
            "--experimental-websocket",
            "--no-warnings",
            "--import",
            "tsx",
            program,
            web / "src/client/index.ts",
        ],
    }

    def run(name):
        env = {
            **os.environ,
            "LEDGERPOST_API": Proxy(relay.api, rate).url,
            "LEDGERPOST_TOKEN": add_user(relay, name).token,
        }
        done = subprocess.run(commands[name], cwd=web, env=env, capture_output=True, text=True, timeout=120)
        return name, len(done.stdout.splitlines()), done.stderr.strip()[:50]

    results = each(run, commands)
    print("; ".join(f"{name}: {count or error}" for name, count, error in results))
    sys.exit(not all(count for _, count, _ in results))
