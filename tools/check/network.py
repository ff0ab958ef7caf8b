"""Real processes on one machine, and the means to hurt them."""

import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from . import api
from .provision import provision
from .record import TWIN, Journal, Node, Note, read_nodes

RECORD = "record.jsonl"
IMPAIRMENT = '\n[impairment]\nrtt = "40ms"\njitter = "5ms"\nblocked = "blocked"\n'
# For a node to be ready, or to hand over.
PATIENCE = 90.0
# The most that a clock is off for good, in seconds. Two clocks must stay within 15 minutes of each other.
SKEW = 300
# Of ports, for one network.
BLOCK = 50


def claim_ports(count: int) -> tuple[socket.socket, int]:
    """The first of `count` in a row, below those that `cluster up` takes. The socket keeps other checks off them."""
    assert count < BLOCK
    while True:
        first, claim = random.randrange(8000, 10_000 - BLOCK, BLOCK), socket.socket(type=socket.SOCK_DGRAM)
        try:
            claim.bind(("127.0.0.1", first + BLOCK - 1))
            with ExitStack() as held:
                for port in range(first, first + count):
                    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                        held.enter_context(socket.socket(type=kind)).bind(("", port))
            return claim, first
        except OSError:
            claim.close()


def shared_files(process: int) -> list[Path]:
    try:
        return [
            file
            for link in Path(f"/proc/{process}/fd").iterdir()
            if (file := link.resolve()).match("/dev/shm/ledgerpost-*")
        ]
    except OSError:
        return []


class Network:
    def __init__(self, binary: Path, out: Path, seed: int, roles: list[str], cells: int | None) -> None:
        self.claim, port = claim_ports(2 * len(roles) + 2)
        provision(binary, out, [(role, "127.0.0.1") for role in roles], port, cells)
        self.spare_port = port + 2 * len(roles)
        self.binary, self.out, self.random = binary, out, random.Random(seed)
        self.shims: list[str] = []
        self.preload("wrong_clock")
        self.nodes = read_nodes(out / "cluster.json")
        self.journal = Journal(out / RECORD)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.latecomer = self.of("store")[-1]
        self.successor: Path | None = None
        """The program to upgrade to."""
        self.upgrading = multiprocessing.Event()
        for node in self.nodes:
            self.config(node).write_text(self.config(node).read_text() + IMPAIRMENT)
            self.clock(node).write_bytes(bytes(8))
            self.journal.add(Note(0, "down", node.name))

    def preload(self, name: str) -> None:
        """Builds the C file of that name, for the nodes that start from now on."""
        self.shims.append(str(self.out.resolve() / f"{name}.so"))
        source = Path(__file__).with_name(f"{name}.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.shims[-1], source, "-ldl"], check=True)

    def config(self, node: Node) -> Path:
        return self.out / node.name / "node.toml"

    def configure(self, nodes: Iterable[Node], table: str, line: str) -> None:
        """It replaces a line with the same key."""
        for node in nodes:
            text, head = re.sub(rf"(?m)^{line.split()[0]} = .*\n", "", self.config(node).read_text()), f"\n[{table}]"
            self.config(node).write_text((text if head in text else f"{text}{head}\n").replace(head, f"{head}\n{line}"))

    def add_twin(self, store: Node) -> None:
        """Lists it, so that clients try it. It has no folder yet."""
        api, irc = f"http://127.0.0.1:{self.spare_port}", f"127.0.0.1:{self.spare_port + 1}"
        self.nodes.append(replace(store, name=TWIN, roles=[TWIN], api=api, irc=irc))
        self.journal.add(Note(0, "down", TWIN))
        (self.out / "cluster.json").write_text(json.dumps({"nodes": [vars(node) for node in self.nodes]}, indent=1))

    def copy_to_twin(self) -> tuple[Node, Node]:
        """Gives the twin a copy of its running store's folder, on its own port. Returns the store and the twin."""
        [twin] = self.of(TWIN)
        [store] = [node for node in self.of("store") if node.id == twin.id]
        self.send([store], signal.SIGSTOP)
        time.sleep(0.1)
        shutil.rmtree(self.out / twin.name, ignore_errors=True)
        shutil.copytree(self.out / store.name, self.out / twin.name)
        self.send([store], signal.SIGCONT)
        old, new = (node.api.rpartition(":")[2] for node in (store, twin))
        ports = re.compile(rf'^((?:address|listen) = ".*:){old}"', re.MULTILINE)
        self.config(twin).write_text(
            ports.sub(rf'\g<1>{new}"', self.config(store).read_text()).replace(store.irc, twin.irc)
        )
        return store, twin

    def of(self, role: str) -> list[Node]:
        return [node for node in self.nodes if role in node.roles]

    def up(self, role: str) -> list[Node]:
        return [node for node in self.of(role) if node.name in self.running]

    def draw(self, role: str, count: int) -> list[Node]:
        nodes = self.random.sample(self.up(role), count)
        self.tell(" ".join(node.name for node in nodes))
        return nodes

    def tell(self, text: str) -> None:
        print(f"    {text}", flush=True)

    def wait(self, least: float, most: float) -> None:
        time.sleep(self.random.uniform(least, most))
        for name, process in self.running.items():
            if process.poll() is not None:
                raise RuntimeError(f"{name} stopped by itself; see its node.log")

    def note(self, kind: str, node: Node | None = None) -> None:
        self.journal.add(Note(time.time(), kind, node.name if node else ""))

    def data(self, node: Node) -> Path:
        return self.out / node.name / "data"

    def clock(self, node: Node) -> Path:
        return self.out / node.name / "clock"

    def skew(self, role: str) -> None:
        """Sets one node's clock ahead and another's behind, for the rest of the run."""
        for node, sign in zip(self.random.sample(self.of(role), 2), (1, -1), strict=True):
            self.set_clock(node, sign * self.random.randint(SKEW // 10, SKEW))

    def set_clock(self, node: Node, seconds: int) -> int:
        """Returns how far off it was."""
        self.tell(f"{node.name}'s clock is {seconds:+} s")
        if self.running:
            self.note("clock", node)
        before: int = struct.unpack("q", self.clock(node).read_bytes())[0]
        with self.clock(node).open("r+b") as clock:
            clock.write(struct.pack("q", seconds))
        return before

    def start(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            with (self.out / node.name / "node.log").open("a") as log:
                command = [self.binary, Path("node"), Path("--config"), self.config(node)]
                clock = {**os.environ, "LD_PRELOAD": ":".join(self.shims), "WRONG_CLOCK": str(self.clock(node))}
                # It inherits Python's indifference to SIGXFSZ, so that a write past its limit only fails.
                self.running[node.name] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=clock, restore_signals=False
                )
            self.note("up", node)

    def send(self, nodes: Iterable[Node], number: int) -> None:
        for node in nodes:
            if number in (signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP):
                self.note("down", node)
            self.running[node.name].send_signal(number)
            if number == signal.SIGCONT:
                self.note("up", node)

    def kill(self, nodes: list[Node], number: int = signal.SIGKILL) -> None:
        self.send(nodes, number)
        for node in nodes:
            self.running[node.name].wait(PATIENCE)
            del self.running[node.name]

    def cut_power(self, nodes: list[Node]) -> None:
        """Kills them and removes their files in shared memory. What they wrote without a sync stays."""
        files = [file for node in nodes for file in shared_files(self.running[node.name].pid)]
        self.kill(nodes)
        for file in files:
            file.unlink(missing_ok=True)

    def await_health(self, nodes: Iterable[Node]) -> None:
        deadline = time.time() + PATIENCE
        for node in nodes:
            while (call := api.Connection(node).call("/v1/health")[0]).status != 200:
                if time.time() > deadline:
                    raise RuntimeError(f"{node.name} is not ready after {PATIENCE} s: {call.reason}")
                self.wait(0.1, 0.1)

    def cut(self, side: list[Node], direction: str = "") -> None:
        self.note("cut")
        self.block(side, [node for node in self.nodes if node not in side], direction)

    def block(self, side: list[Node], others: list[Node], direction: str = "") -> None:
        lines = "".join(f"{direction}{node.api.removeprefix('http://')}\n" for node in others)
        for node in side:
            (self.out / node.name / "blocked").write_text(lines)

    def heal(self) -> None:
        for node in self.nodes:
            (self.out / node.name / "blocked").unlink(missing_ok=True)
        self.note("heal")

    def spoil(self, nodes: list[Node], change: Callable[[Path], object], beside: Iterable[Node] = ()) -> None:
        """Changes the data folders of stopped nodes. The next loss waits until they have caught up."""
        stopped = [*nodes, *(node for node in beside if node not in nodes)]
        self.kill(stopped)
        for node in nodes:
            change(self.data(node))
            self.note("disk", node)
        self.wait(0, 4)
        self.start(stopped)
        self.await_health(nodes)

    def stop(self) -> list[Path]:
        """Returns the listings of the disks of the stores that still ran."""
        stores = self.up("store")
        self.cut_power([node for node in self.nodes if node.name in self.running])
        listings = [self.out / f"{node.name}.txt" for node in stores]
        for node, listing in zip(stores, listings, strict=True):
            listing.write_bytes(subprocess.check_output([self.binary, "inspect", "messages", self.data(node)]))
        return listings

    def scratch(self, file: Path) -> None:
        with file.open("r+b") as bytes_:
            for _ in range(5):
                bytes_.seek(self.random.randrange(file.stat().st_size or 1))
                bytes_.write(self.random.randbytes(100))
