"""The whole check on one machine: real processes, every adversary, and each kind of fault in an order drawn from a seed."""

import os
import random
import resource
import shutil
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path

from . import api, load
from .provision import provision
from .record import ADVERSARIES, Journal, Node, Note, read_nodes

RECORD = "record.jsonl"
STORES = 9
OTHERS = ["relay"] * 2 + list(ADVERSARIES)
CELLS = 4
IMPAIRMENT = '\n[impairment]\nrtt = "40ms"\njitter = "5ms"\nloss_percent = 2.0\nblocked = "blocked"\n'
# For a node to be ready, or to hand over.
PATIENCE = 90.0
# Before the first fault, half way, and after the last.
CALM = (10.0, 30.0, 35.0)
# The most that a clock is off, in seconds. Two clocks must stay within 15 minutes of each other.
SKEW = 300


def free_ports(count: int) -> int:
    """The first of `count` in a row, below those that `cluster up` takes."""
    while True:
        first = random.randrange(8000, 10_000 - count)
        try:
            with ExitStack() as held:
                for port in range(first, first + count):
                    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                        held.enter_context(socket.socket(type=kind)).bind(("", port))
            return first
        except OSError:
            continue


class Network:
    def __init__(self, binary: Path, out: Path, seed: int, stores: int, settings: list[str]) -> None:
        roles = ["store"] * stores + OTHERS
        provision(binary, out, [(role, "127.0.0.1") for role in roles], free_ports(len(roles)), CELLS)
        self.shim = out.resolve() / "wrong_clock.so"
        source = Path(__file__).with_name("wrong_clock.c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.shim, source, "-ldl"], check=True)
        self.binary, self.out, self.random = binary, out, random.Random(seed)
        self.nodes = read_nodes(out / "cluster.json")
        self.journal = Journal(out / RECORD)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.latecomer = self.of("store")[-1]
        for node in self.nodes:
            config = out / node.name / "node.toml"
            table = "\n".join(["\n[store]", *settings])
            config.write_text(config.read_text().replace("\n[store]", table) + IMPAIRMENT)
            self.clock(node).write_bytes(bytes(8))

    def of(self, role: str) -> list[Node]:
        return [node for node in self.nodes if role in node.roles]

    def up(self, role: str) -> list[Node]:
        return [node for node in self.of(role) if node.name in self.running]

    def draw(self, role: str, count: int) -> list[Node]:
        nodes = self.random.sample(self.up(role), count)
        print("   ", *(node.name for node in nodes), flush=True)
        return nodes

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
            seconds = sign * self.random.randint(SKEW // 10, SKEW)
            print(f"    {node.name}'s clock is {seconds:+} s", flush=True)
            if self.running:
                self.note("clock", node)
            with self.clock(node).open("r+b") as clock:
                clock.write(struct.pack("q", seconds))

    def start(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            with (self.out / node.name / "node.log").open("a") as log:
                command = [self.binary, Path("node"), Path("--config"), self.out / node.name / "node.toml"]
                clock = {**os.environ, "LD_PRELOAD": str(self.shim), "WRONG_CLOCK": str(self.clock(node))}
                # It inherits Python's indifference to SIGXFSZ, so that a write past its limit only fails.
                self.running[node.name] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=clock, restore_signals=False
                )

    def send(self, nodes: Iterable[Node], number: int) -> None:
        for node in nodes:
            self.running[node.name].send_signal(number)

    def kill(self, nodes: list[Node], number: int = signal.SIGKILL) -> None:
        self.send(nodes, number)
        for node in nodes:
            self.running[node.name].wait(PATIENCE)
            del self.running[node.name]

    def await_health(self, nodes: Iterable[Node]) -> None:
        deadline = time.time() + PATIENCE
        for node in nodes:
            while (call := api.Connection(node).call("/v1/health")[0]).status != 200:
                if time.time() > deadline:
                    raise RuntimeError(f"{node.name} is not ready after {PATIENCE} s: {call.reason}")
                self.wait(0.1, 0.1)

    def cut(self, side: list[Node], direction: str = "") -> None:
        self.note("cut")
        others = "".join(f"{direction}{node.api.removeprefix('http://')}\n" for node in self.nodes if node not in side)
        for node in side:
            (self.out / node.name / "blocked").write_text(others)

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

    def scratch(self, file: Path) -> None:
        with file.open("r+b") as bytes_:
            for _ in range(5):
                bytes_.seek(self.random.randrange(file.stat().st_size or 1))
                bytes_.write(self.random.randbytes(100))


def kill(network: Network) -> None:
    victims = network.draw("relay", 3)
    network.kill(victims)
    network.wait(1, 14)
    network.start(victims)


def kill_often(network: Network) -> None:
    for _ in range(5):
        victims = network.draw("relay", 1)
        network.kill(victims)
        network.start(victims)
        network.wait(0.2, 2)


def rolling_restart(network: Network) -> None:
    for node in network.draw("relay", 3):
        network.kill([node], signal.SIGTERM)
        network.start([node])
        network.await_health([node])


def pause(network: Network) -> None:
    victims = network.draw("relay", 2)
    network.send(victims, signal.SIGSTOP)
    network.wait(4, 14)
    network.send(victims, signal.SIGCONT)


def partition(network: Network) -> None:
    network.cut(network.draw("relay", 4))
    network.wait(5, 20)
    network.heal()


def one_way(network: Network) -> None:
    network.cut(network.draw("relay", 3), network.random.choice(["to ", "from "]))
    network.wait(5, 14)
    network.heal()


def empty_disks(network: Network) -> None:
    network.spoil(network.draw("store", 2), shutil.rmtree)


def kill_all_and_empty_one(network: Network) -> None:
    network.spoil(network.draw("store", 1), shutil.rmtree, network.up("relay"))


def old_disks(network: Network) -> None:
    victims = network.draw("store", 2)
    network.send(victims, signal.SIGSTOP)
    time.sleep(0.1)
    for node in victims:
        shutil.copytree(network.data(node), network.data(node).with_name("old"))
    network.send(victims, signal.SIGCONT)
    network.wait(4, 10)

    def restore(data: Path) -> None:
        shutil.rmtree(data)
        data.with_name("old").rename(data)

    network.spoil(victims, restore)


def damaged_disk(network: Network) -> None:
    def damage(data: Path) -> None:
        for file in [*sorted(data.glob("log/*.log")), data / "state.redb"]:
            network.scratch(file)

    network.spoil(network.draw("store", 1), damage)


def full_disk(network: Network) -> None:
    [victim] = network.draw("store", 1)
    process = network.running[victim.name].pid
    network.note("full", victim)
    limits = resource.prlimit(process, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    network.wait(8, 16)
    resource.prlimit(process, resource.RLIMIT_FSIZE, limits)
    network.note("freed", victim)


def join_while_cut(network: Network) -> None:
    network.cut(network.draw("store", 2))
    network.start([network.latecomer])
    network.wait(6, 14)
    network.heal()
    network.await_health([network.latecomer])


def long_split(network: Network) -> None:
    """With a short `vote_out_after`, each side has time to give the other up."""
    network.cut(network.draw("store", len(network.up("store")) // 2) + network.of("relay")[-1:])
    if network.latecomer.name not in network.running:
        network.start([network.latecomer])
    network.wait(40, 50)
    network.heal()
    network.await_health(network.up("relay"))


def clocks_jump(network: Network) -> None:
    network.skew("store")
    network.wait(2, 8)


def begin_to_leave(network: Network) -> tuple[Node, subprocess.Popen[bytes]]:
    [leaver] = network.draw("store", 1)
    network.note("leave", leaver)
    command = [str(network.binary), "leave", f"--config={network.out / leaver.name / 'node.toml'}"]
    return leaver, subprocess.Popen(command, stdout=subprocess.DEVNULL)


def leave(network: Network) -> None:
    leaver, command = begin_to_leave(network)
    if command.wait(PATIENCE):
        raise RuntimeError(f"{leaver.name} could not leave")
    network.kill([leaver])


def leave_early(network: Network) -> None:
    """Switched off at some point of its hand-over. The wait is for repair."""
    leaver, command = begin_to_leave(network)
    network.wait(0.5, 10)
    command.kill()
    command.wait()
    network.kill([leaver])
    network.wait(20, 20)


def destroy(network: Network) -> None:
    """The wait is for repair."""
    network.kill(network.draw("store", 1))
    network.wait(20, 20)


KINDS = [kill, kill_often, rolling_restart, pause, partition, one_way, empty_disks, kill_all_and_empty_one]
KINDS += [old_disks, damaged_disk, full_disk, join_while_cut, clocks_jump, leave]
FAULTS = {fault.__name__: fault for fault in [*KINDS, destroy, leave_early, long_split]}
JOINS = {"join_while_cut", "long_split"}


def run(network: Network, faults: list[str] | None, rate: float, seed: int) -> list[Path]:
    """Returns the listings of the disks that remain."""
    binary, out = network.binary, network.out
    network.skew("relay")
    if faults is None:
        # A store that never returns comes last: with it gone, one more loss is all that the guarantees allow.
        faults = [*network.random.sample([fault.__name__ for fault in KINDS], len(KINDS)), "destroy"]
    try:
        first = [node for node in network.nodes if node != network.latecomer or JOINS.isdisjoint(faults)]
        for node in first:
            network.start([node])
            network.wait(0.5, 0.5)
        network.await_health(network.up("relay"))
        with load.running(network.nodes, out / RECORD, rate, seed):
            time.sleep(CALM[0])
            for number, fault in enumerate(faults, 1):
                print(f"{time.time():.1f} {fault}", flush=True)
                FAULTS[fault](network)
                network.wait(*((CALM[1], CALM[1]) if number == len(faults) // 2 else (2, 8)))
            time.sleep(CALM[2])
        network.wait(0, 0)
        stores = network.up("store")
    finally:
        network.kill([node for node in network.nodes if node.name in network.running])
    listings = [out / f"{node.name}.txt" for node in stores]
    for node, listing in zip(stores, listings, strict=True):
        listing.write_bytes(subprocess.check_output([binary, "inspect", "messages", network.data(node)]))
    return listings
