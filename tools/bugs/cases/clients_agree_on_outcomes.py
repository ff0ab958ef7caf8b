"""Every client must tell a write that may be stored from one that is not, and store it once (clients.md).

One table of faults meets Python, TypeScript and the command line, in a topic and in a room. A proxy loses the answer to the
write and stays down, or comes back, or is down from the start. With --control it loses nothing. It needs `npm ci` in web/.
"""

import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import product
from pathlib import Path

from ..drivers.cluster import cluster
from ..drivers.history import whole
from ..drivers.people import PATIENT, User, shared_room
from ..drivers.programs import BINARY, python_client
from ..drivers.proxies import Proxy
from ..drivers.steps import CONTROL, need

TEXT = "pay " * 1000
TYPESCRIPT = """
const { Client, Rooms } = await import("./src/client/index.ts");
const [kind, place, text, patience] = process.argv.slice(1);
const endpoint = { url: process.env.LEDGERPOST_API, token: process.env.LEDGERPOST_TOKEN };
try {
  if (kind === "room") await (await Rooms.connect(endpoint)).call("send", { room: place, text });
  else await (await Client.connect(endpoint)).publish(place, text, { patienceMs: 1000 * patience });
} catch (error) {
  console.error(error.code);
}
process.exit();
"""
# What a client that retries says, what one says that does not, and how often the message is stored.
FAULTS = {
    "none": ("stored", "stored", 1),
    "stays down": ("unknown", "unknown", 1),
    "comes back": ("stored", "unknown", 1),
    "never up": ("not stored", "not stored", 0),
}


class Faulty(Proxy):
    def __init__(self, target: str, fault: str, is_stored: Callable[[], object]) -> None:
        super().__init__(target)
        self.fault, self.is_stored = fault, is_stored
        self.broken: set[socket.socket] = set()
        if fault == "never up":
            self.closed_port = socket.socket()
            self.closed_port.bind(("127.0.0.1", 0))
            self.url = f"http://127.0.0.1:{self.closed_port.getsockname()[1]}"

    def pump(self, source: socket.socket, sink: socket.socket, gate: threading.Event, client: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                if gate is self.up and len(data) > 2000 and self.fault != "none":
                    self.broken = set(self.links)
                    sink.sendall(data)
                    while not self.is_stored():
                        time.sleep(0.1)
                    self.refuses, self.fault = self.fault == "stays down", "none"
                    for link in self.broken:
                        self.end(link)
                elif sink not in self.broken:
                    sink.sendall(data)


def python(url: str, token: str, kind: str, place: str, patience: int) -> str:
    lp = python_client()
    try:
        if kind == "room":
            lp.Rooms(url, token, patience=patience).send(place, TEXT)
        else:
            lp.Client(url, token, patience=patience).publish(place, TEXT)
    except lp.LedgerpostError as error:
        return str(error.code)
    return ""


def run(url: str, token: str, *command: str | Path) -> str:
    env = {**os.environ, "LEDGERPOST_API": url, "LEDGERPOST_TOKEN": token}
    return subprocess.run(command, cwd="web", env=env, capture_output=True, text=True, timeout=90).stderr.strip()


def typescript(url: str, token: str, kind: str, place: str, patience: int) -> str:
    flags = ["--experimental-websocket", "--no-warnings", "--import=tsx", "--input-type=module"]
    return run(url, token, "node", *flags, "-e", TYPESCRIPT, kind, place, TEXT, str(patience))


def rust(url: str, token: str, kind: str, place: str, patience: int) -> str:
    words = ["room", "send"] if kind == "room" else ["publish", f"--retry-for={patience}s"]
    return run(url, token, BINARY, *words, place, TEXT)


need(Path("web/node_modules/tsx").exists(), "set-up: run npm ci in web/")
with cluster("--nodes 4 --stores 3") as net:
    relay = net.relays[0]
    ada, wrong = User(relay, "ada", pace=PATIENT), []
    faults = ["none"] if CONTROL else FAULTS
    cases = list(product([python, typescript, rust], ["topic", "room"], faults))
    for number, (client, kind, fault) in enumerate(cases):
        place = shared_room(ada) if kind == "room" else f"topic{number}"

        def copies(kind: str = kind, place: str = place) -> int:
            return len(ada.do("messages", room=place)["messages"] if kind == "room" else whole([relay], place))

        patience = 2 if fault in ("stays down", "never up") else 30
        error = client(Faulty(relay.api, fault, copies).url, ada.token, kind, place, patience)
        is_in_doubt = "unconfirmed" in error or "may have been stored" in error
        word = "unknown" if is_in_doubt else "not stored" if error else "stored"
        retried, single, count = FAULTS[fault]
        if (word, copies()) != (retried if kind == "topic" or client is python else single, count):
            wrong.append(f"{client.__name__}, {kind}, {fault}: {copies()} stored, and it said {error!r}")
    print(*wrong, f"{len(wrong)} of {len(cases)} writes ended wrongly", sep="\n")
    sys.exit(bool(wrong))
