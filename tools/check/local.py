"""The whole check on one machine: real processes, every adversary, and each kind of fault in an order drawn from a seed."""

import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

from . import load
from .network import PATIENCE, RECORD, Network
from .provision import FOUNDERS
from .record import ADVERSARIES, TWIN, Node

STORES = 9
OTHERS = ["relay"] * 2 + list(ADVERSARIES)
CELLS = 4
# Before the first fault, half way, and after the last.
CALM = (10.0, 30.0, 35.0)
DAY = 86_400
# The busiest topics then move every few seconds, and the quiet ones never.
CHAPTERS = 'largest_chapter = "1MB"'
# One store each has these, in its [store] table.
ODD_SETTINGS = ['retention = "10s"', 'retention = "400d"', 'repair_after = "2s"', 'vote_out_after = "10s"']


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


def power_cut(network: Network) -> None:
    victims = network.draw("relay", network.random.choice([2, 4, len(network.up("relay"))]))
    network.cut_power(victims)
    network.wait(1, 8)
    network.start(victims)
    network.await_health(victims)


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


def go_wild(network: Network, offsets: list[tuple[Node, int]]) -> None:
    """Sets the clocks, restarts one of the nodes meanwhile, and puts them back."""
    before = []
    for node, seconds in offsets:
        network.note("wild", node)
        before.append((node, network.set_clock(node, seconds)))
    network.wait(3, 6)
    network.kill([offsets[0][0]])
    network.start([offsets[0][0]])
    network.wait(5, 8)
    for node, seconds in before:
        network.set_clock(node, seconds)
        network.note("tame", node)


def wild_clocks(network: Network) -> None:
    """Three stores jump past the retention together, and two other nodes anywhere."""
    ahead, draw = network.draw("store", 3), network.random
    others = draw.sample([node for node in network.up("relay") if node not in ahead], 2)
    anywhere = [(node, draw.choice([3600, -2 * DAY, -40 * DAY, 400 * DAY])) for node in others]
    go_wild(network, [*((node, 40 * DAY) for node in ahead), *anywhere])


def all_clocks_wild(network: Network) -> None:
    """As when their time server is wrong. Messages with those dates are acknowledged."""
    seconds = network.random.choice([40, -40]) * DAY
    go_wild(network, [(node, seconds) for node in network.draw("relay", len(network.up("relay")))])


def twins(network: Network) -> None:
    """A copy of a store's folder runs on another port. At first the two reach everybody but each other."""
    store, twin = network.copy_to_twin()
    network.tell(store.name)
    network.note("twin", store)
    network.block([twin], [store])
    network.start([twin])
    network.wait(20, 25)
    network.block([twin], [])
    network.wait(6, 10)
    network.kill([twin])
    network.note("single", store)
    network.await_health([store])


def begin_to_leave(network: Network) -> tuple[Node, subprocess.Popen[bytes]]:
    leaver = next(node for node in network.draw("store", 2) if node.id != network.of(TWIN)[0].id)
    network.note("leave", leaver)
    command = [str(network.binary), "leave", f"--config={network.config(leaver)}"]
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


def revoke(network: Network) -> None:
    """The store runs on while the others copy what it held. Its users and accounts then count as a stranger's."""
    store = next(node for node in network.draw("store", 2) if node.id != network.of(TWIN)[0].id)
    through = next(node for node in network.up("relay") if node != store)
    network.note("revoke", store)
    founder = network.out / f"founder-{network.nodes.index(store) % FOUNDERS + 1}.json"
    command = [str(network.binary), "revoke", store.name, f"--from={founder}", f"--config={network.config(through)}"]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    network.wait(15, 20)
    network.await_health([node for node in network.up("relay") if node != store])
    network.kill([store])


def destroy(network: Network) -> None:
    """The wait is for repair."""
    network.kill(network.draw("store", 1))
    network.wait(20, 20)


def upgrade(network: Network) -> None:
    """By the changelog's steps. The two releases do not link, so meanwhile they are two sides of a partition."""
    assert network.successor, "an upgrade needs --from"
    network.binary = network.successor
    network.upgrading.set()
    network.note("cut")
    nodes = [node for node in network.nodes if node.name in network.running]
    for node in network.random.sample(nodes, len(nodes)):
        network.kill([node], signal.SIGTERM)
        network.note("upgrade", node)
        network.configure([node], "impairment", CHAPTERS)
        network.start([node])
        network.wait(0, 2)
    network.note("heal")
    network.upgrading.clear()
    network.await_health(network.up("relay"))


KINDS = [kill, kill_often, rolling_restart, power_cut, pause, partition, one_way, empty_disks, kill_all_and_empty_one]
KINDS += [old_disks, damaged_disk, full_disk, join_while_cut, clocks_jump, wild_clocks, all_clocks_wild, twins]
KINDS += [leave, revoke]
FAULTS = {fault.__name__: fault for fault in [*KINDS, destroy, leave_early, long_split, upgrade]}
JOINS = {"join_while_cut", "long_split"}


def prepare(binary: Path, old: Path | None, out: Path, seed: int, stores: int, settings: list[str]) -> Network:
    """With `old`, that release founds and starts the network, and all its stores have one config."""
    network = Network(old or binary, out, seed, ["store"] * stores + OTHERS, CELLS)
    network.successor = binary if old else None
    network.configure(network.nodes, "impairment", "loss_percent = 2.0")
    network.configure([] if old else network.nodes, "impairment", CHAPTERS)
    for line in settings:
        network.configure(network.of("store"), "store", line)
    odd = [line for line in ODD_SETTINGS if not old and not any(it.startswith(line.split()[0]) for it in settings)]
    for node, line in zip(network.random.sample(network.of("store"), min(len(odd), stores)), odd, strict=False):
        print(f"    {node.name} has {line}", flush=True)
        network.configure([node], "store", line)
    network.add_twin(network.random.choice(network.of("store")[:-1]))
    return network


def run(network: Network, faults: list[str] | None, rate: float, seed: int) -> list[Path]:
    """Returns the listings of the disks that remain."""
    network.skew("relay")
    if faults is None:
        # A store that never returns comes last: with it gone, one more loss is all that the guarantees allow.
        faults = [*network.random.sample([fault.__name__ for fault in KINDS], len(KINDS)), "destroy"]
    if network.successor:
        faults = ["upgrade", *faults]
    try:
        for node in network.nodes:
            if TWIN not in node.roles and (node != network.latecomer or JOINS.isdisjoint(faults)):
                network.start([node])
                network.wait(0.5, 0.5)
        network.await_health(network.up("relay"))
        with load.running(network.nodes, network.out / RECORD, rate, seed, network.upgrading):
            time.sleep(CALM[0])
            for number, fault in enumerate(faults, 1):
                print(f"{time.time():.1f} {fault}", flush=True)
                FAULTS[fault](network)
                network.wait(*((CALM[1], CALM[1]) if number == len(faults) // 2 else (2, 8)))
            time.sleep(CALM[2])
        network.wait(0, 0)
    finally:
        listings = network.stop()
    return listings
