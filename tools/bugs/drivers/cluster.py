"""A network that `ledgerpost cluster up` sets up and starts."""

import json
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .node import Node
from .programs import BINARY, run
from .steps import assume


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        roles: dict[Node, list[str]] = {}
        for it in json.loads((folder / "cluster.json").read_text())["nodes"]:
            node = Node(it["name"], it["id"], Path(it["config"]), it["address"], it["api"], it["token"])
            node.irc, node.data, node.first_pid = it["irc"], Path(it["data"]), it["pid"]
            roles[node] = it["roles"]
        self.freeloaders = [node for node in roles if "freeloader" in roles[node]]
        self.nodes = [node for node in roles if node not in self.freeloaders]
        self.stores = [node for node in self.nodes if "store" in roles[node]]
        self.relays = [node for node in self.nodes if node not in self.stores]

    def control(self, verb: str, *nodes: Node) -> None:
        run("cluster", verb, "--dir", self.folder, *(node.name for node in nodes))


@contextmanager
def cluster(flags: str) -> Iterator[Cluster]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("set-up: stopped at the time limit"))
    with tempfile.TemporaryDirectory() as scratch:
        folder, said, net = Path(scratch) / "net", Path(scratch) / "errors", None
        with said.open("w") as errors:
            launcher = subprocess.Popen(
                [BINARY, "cluster", "up", "--dir", folder, *flags.split()], stdout=subprocess.DEVNULL, stderr=errors
            )
        try:
            # It has a time limit for each node, and stores join at about one a second.
            while not (folder / "cluster.json").exists():
                assume(launcher.poll() is None, f"cluster up: {' '.join(said.read_text().split())[-300:]}")
                time.sleep(0.1)
            net = Cluster(folder)
            yield net
        finally:
            for node in net.nodes if net else []:
                if node.process:
                    node.crash()
            launcher.terminate()
            launcher.wait()
