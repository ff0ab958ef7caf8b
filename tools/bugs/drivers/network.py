"""A network on loopback, set up as operators would: with `found`, `invite` and `join`."""

import copy
import random
import re
import shutil
import signal
import socket
import sys
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Self, TypedDict, Unpack

from .node import Node, ready
from .programs import BINARY, last_release, old_release, run
from .steps import assume

HOST = "127.0.0.1"
PORTS = iter(random.sample(range(10_000, 32_000), 22_000))
Setting = tuple[str, str]
"""A table of the config, and a line in it."""
CUTS = [("impairment", 'blocked = "blocked"')]
WAN = CUTS + [("impairment", it) for it in ('rtt = "40ms"', 'jitter = "5ms"', "loss_percent = 2.0")]


def free_port() -> int:
    """Never the same twice: a port looks free until its node has started, and whenever that is stopped."""
    for port in PORTS:
        with suppress(OSError):
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(socket.AF_INET, kind) as probe:
                    probe.bind((HOST, port))
            return port
    sys.exit("set-up: no port is free")


def free_address() -> str:
    return f"{HOST}:{free_port()}"


def bootstrap_flags(addresses: Sequence[str]) -> list[str]:
    return [f"--bootstrap={it}" for it in addresses]


class Launch(TypedDict, total=False):
    irc: bool
    rtt: str
    edit: Callable[[str], str]
    env: Mapping[str, str]
    program: Path


class Network:
    """Its nodes and its folder end with the `with` block.

    Every node gets the `settings`, and the `options` of `Node`. Its config names the first `bootstraps` nodes, and
    the charter names those of the `seeds`, or else the first node.
    """

    command_timeout: float | None = None

    def __init__(
        self,
        *settings: Setting,
        bootstraps: int = 0,
        seeds: Sequence[str] = (),
        program: Path = BINARY,
        options: Mapping[str, Any] | None = None,
    ) -> None:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("set-up: stopped at the time limit"))
        self.settings, self.bootstraps, self.program, self.options = settings, bootstraps, program, options or {}
        self.folder, self.seeds = Path(tempfile.mkdtemp()), seeds or [free_address()]
        self.nodes: list[Node] = []
        self.by_id: dict[str, Node] = {}

    def __enter__(self) -> Self:
        self.run("found", "net", *bootstrap_flags(self.seeds))
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.power_cut()
        shutil.rmtree(self.folder, ignore_errors=True)

    def run(self, *args: object) -> str:
        return run(*args, program=self.program, cwd=self.folder, timeout=self.command_timeout)

    def invite(self, name: str, *flags: object, by: str = "founder") -> None:
        self.run("invite", name, "--from", f"{by}.json", *flags)

    def join(self, name: str, operator: str | None, store: str | None, *flags: object, address: str = "") -> Node:
        """A node that has yet to be started. With no `store`, its size, it is a relay, and with no operator a stranger."""
        address, config = address or (free_address() if self.nodes else self.seeds[0]), self.folder / name / "node.toml"
        said = self.run(
            "join",
            *([f"{operator}.json"] if operator else ["--charter=charter.json", *bootstrap_flags(self.seeds)]),
            f"--config={config}",
            *(f"--{it}={address}" for it in ("address", "listen", "api")),
            *bootstrap_flags([it.address for it in self.nodes[: self.bootstraps]]),
            *([f"--store={store}"] if store else []),
            *flags,
        )
        token = config.with_name("admin.token").read_text().strip()
        node = Node(name, re.findall("[0-9a-f]{64}", said)[0], config, address, f"http://{address}", token)
        node.program, node.options = self.program, self.options
        for table, line in self.settings:
            if store or table != "store":
                node.configure(table, line)
        self.nodes.append(node)
        self.by_id[node.id] = node
        return node

    def add(self, store: str | None = None, name: str = "", serials: int = 8, address: str = "") -> Node:
        """The same, of a new operator."""
        name = name or f"op{len(self.nodes)}"
        self.invite(name, "--nodes", serials)
        return self.join(name, name, store, address=address)

    def grow(self, *sizes: str | None, serials: int = 8) -> list[Node]:
        """Starts a node of each size, in turn."""
        nodes = []
        for size in sizes:
            nodes.append(self.add(size, serials=serials).start())
            time.sleep(0.5)
        ready(*nodes)
        return nodes

    def launch(self, name: str, store: str | None = None, **launch: Unpack[Launch]) -> Node:
        """Starts a new operator's node, which serves IRC and can be cut off."""
        node = self.add(store, name)
        node.config.write_text(launch.get("edit", str)(node.config.read_text()))
        if launch.get("irc", True):
            node.irc = free_address()
            node.configure("irc", f'listen = "{node.irc}"')
        node.configure(*CUTS[0])
        if "rtt" in launch:
            node.configure("impairment", f'rtt = "{launch["rtt"]}"')
        node.env, node.program = launch.get("env", {}), launch.get("program", node.program)
        return node.start()

    def start(self, stores: int, relays: int = 0, size: str = "1GB", **launch: Unpack[Launch]) -> list[Node]:
        """Launches so many, and lets them settle."""
        nodes = []
        for number in range(stores):
            nodes.append(self.launch(f"store{number}", size, **launch))
            time.sleep(0.5)
        nodes += [self.launch(f"relay{number}", **launch) for number in range(relays)]
        ready(*nodes)
        time.sleep(2)
        return nodes

    def start_mixed(self, relays: int = 0) -> list[Node]:
        """Three stores that a relay of any release can use, and so many relays of this build."""
        stores = self.start(3, program=last_release())
        own = [self.launch(f"relay{number}") for number in range(relays)]
        ready(*own)
        return stores + own

    def old_relay(self, edit: Callable[[str], str] = str) -> Node:
        """A relay that runs the case's earlier release."""
        relay = self.launch("old", program=old_release(), edit=edit)
        ready(relay)
        return relay

    def move(self, node: Node, name: str) -> Node:
        """The stopped node's folder as a backup has it, on another machine that takes over its address."""
        assume(str(node.home) not in node.config.read_text(), "the config names its own folder")
        twin = copy.copy(node)
        twin.home, twin.process, twin.notes = shutil.copytree(node.home, self.folder / name), None, set()
        twin.config, twin.data = twin.home / "node.toml", twin.home / "data"
        self.nodes.append(twin)
        return twin

    def cut(self, side: Sequence[Node], way: str = "") -> None:
        """`way` is "", "to " or "from "."""
        for node in side:
            (node.home / "blocked").write_text("".join(f"{way}{it.address}\n" for it in self.nodes if it not in side))

    def heal(self) -> None:
        for node in self.nodes:
            (node.home / "blocked").unlink(missing_ok=True)

    def homes(self, via: Node, topic: str) -> list[Node]:
        """The three stores that take the topic's messages."""
        status, reply = via.publish(topic, "first")
        assume(status == 201, f"a publish got {status} {reply}")
        return [self.by_id[it] for it in reply["copies"]]


def busiest_source(stores: Sequence[Node], work: Callable[[], object]) -> Node:
    """The store that feeds most streams while `work` runs."""

    def sent(store: Node) -> int:
        return int(store.status()["counters"]["deliveries_sent"])

    before = {store: sent(store) for store in stores}
    work()
    time.sleep(2)
    return max(stores, key=lambda store: sent(store) - before[store])
