"""A publish that may be stored must fail with `unconfirmed`, or in Rust with `unavailable` (clients.md, Order and retries).

The receipt is lost, and the node then stays out of reach until the client's patience ends. TypeScript says `disconnected`, "the node
cannot be reached", word for word as for a message that never left (`report` in web/src/client/outbox.ts). `ledgerpost publish` says "cannot
reach the node" (the end of `publish` in client/src/client.rs). The message is stored, so a caller who sends it again doubles it.
With --control the Python package does the same. It needs `npm ci` in web/.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from clients_net import Proxy, python_client
from harness import binary, cluster, need, walk
from talk import add_user

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
await client.publish("typescript", "pay", { patienceMs: 5000 }).catch((error) => console.error(`${error.code}: ${error.message}`));
process.exit();
"""


class Losing(Proxy):
    """Breaks for good just after it has passed on a request that is longer than any other, without its answer."""

    def pump(self, source, sink, gate, client):
        with suppress(OSError):
            while data := source.recv(65536):
                self.refuses |= gate is self.up and len(data) > 2000
                if gate is self.up or not self.refuses:
                    sink.sendall(data)
                if self.refuses:
                    time.sleep(0.5)
                    return self.cut()


web, text = Path.cwd() / "web", "pay " * 1000
with cluster("--nodes 4 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    relay = net.relays[0]
    ada = add_user(relay, "ada")

    def run(*command):
        env = {**os.environ, "LEDGERPOST_API": Losing(relay.api).url, "LEDGERPOST_TOKEN": ada.token}
        return subprocess.run(command, cwd=web, env=env, capture_output=True, text=True, timeout=90).stderr.strip()

    if "--control" in sys.argv:
        lp, errors = python_client(), {"python": ""}
        try:
            lp.Client(Losing(relay.api).url, ada.token, patience=5).publish("python", text)
        except lp.LedgerpostError as error:
            errors["python"] = f"{error.code}: {error}"[:70]
    else:
        need((web / "node_modules" / "tsx").exists(), "set-up: run npm ci in web/")
        (program := Path(scratch) / "pay.mjs").write_text(PROGRAM.replace('"pay"', json.dumps(text)))
        errors = {
            "typescript": run(
                "node",
                "--experimental-websocket",
                "--no-warnings",
                "--import",
                "tsx",
                program,
                web / "src/client/index.ts",
            ),
            "rust": run(binary(), "publish", "rust", text, "--retry-for", "5s"),
        }
    need(
        all(errors.values()) and all(len(walk([relay], topic)) == 1 for topic in errors),
        f"set-up: not stored, or no error: {errors}",
    )
    print("each message is stored; " + "; ".join(f"{client} said {error!r}" for client, error in errors.items()))
    sys.exit(not all("unconfirmed" in error or "unavailable" in error for error in errors.values()))
