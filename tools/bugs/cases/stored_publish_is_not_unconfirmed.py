"""A publish that may be stored must fail with `unconfirmed`, or in Rust with `unavailable` (clients.md, Order and retries).

The receipt is lost, and the node then stays out of reach until the client's patience ends. TypeScript says `disconnected`, "the node
cannot be reached", word for word as for a message that never left (`report` in web/src/client/outbox.ts). `ledgerpost publish` says "cannot
reach the node" (the end of `publish` in client/src/client.rs). The message is stored, so a caller who sends it again doubles it.
With --control the Python package does the same. It needs `npm ci` in web/.
"""

import json
import socket
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.history import whole
from ..drivers.people import User
from ..drivers.programs import BINARY, python_client
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, need
from ..drivers.typescript import WEB, client_env, typescript_program

PROGRAM = """
const { Client } = await import(process.argv[2]);
const client = await Client.connect({ url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN });
await client.publish("typescript", "pay", { patienceMs: 5000 }).catch((error) => console.error(`${error.code}: ${error.message}`));
process.exit();
"""


class Losing(Proxy):
    """Breaks for good just after it has passed on a request that is longer than any other, without its answer."""

    def pump(self, source: socket.socket, sink: socket.socket, gate: threading.Event, client: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                self.refuses |= gate is self.up and len(data) > 2000
                if gate is self.up or not self.refuses:
                    sink.sendall(data)
                if self.refuses:
                    time.sleep(0.5)
                    return self.cut()


text = "pay " * 1000
with cluster("--nodes 4 --stores 3") as net, tempfile.TemporaryDirectory() as scratch:
    relay = net.relays[0]
    ada = User(relay, "ada")

    def run(*command: str | Path) -> str:
        env = client_env(Losing(relay.api).url, ada.token)
        return subprocess.run(command, cwd=WEB, env=env, capture_output=True, text=True, timeout=90).stderr.strip()

    if CONTROL:
        lp, errors = python_client(), {"python": ""}
        try:
            lp.Client(Losing(relay.api).url, ada.token, patience=5).publish("python", text)
        except lp.LedgerpostError as error:
            errors["python"] = f"{error.code}: {error}"[:70]
    else:
        errors = {
            "typescript": run(*typescript_program(scratch, PROGRAM.replace('"pay"', json.dumps(text)))),
            "rust": run(BINARY, "publish", "rust", text, "--retry-for", "5s"),
        }
    need(
        all(errors.values()) and all(len(whole([relay], topic)) == 1 for topic in errors),
        f"set-up: not stored, or no error: {errors}",
    )
    print("each message is stored; " + "; ".join(f"{client} said {error!r}" for client, error in errors.items()))
    sys.exit(not all("unconfirmed" in error or "unavailable" in error for error in errors.values()))
