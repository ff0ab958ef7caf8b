"""A network on loopback, set up as an operator would: with `found`, `invite` and `join`."""

import json
import random
import signal
import socket
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from harness import Node, ledgerpost, need, within

PORTS = iter(random.sample(range(10_000, 32_000), 22_000))


def free_port():
    """Never the same twice: a port looks free until its node has started, and whenever that is stopped."""
    for port in PORTS:
        try:
            for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(socket.AF_INET, kind) as probe:
                    probe.bind(("127.0.0.1", port))
            return port
        except OSError:
            continue
    sys.exit("set-up: no port is free")


def run(*args):
    done = ledgerpost(*args)
    need(done.returncode == 0, f"{args[0]}: {done.stderr.strip()[-300:]}")


class Network:
    def __init__(self, folder):
        self.folder, self.nodes, self.first = folder, [], free_port()
        run("found", "net", "--bootstrap", f"127.0.0.1:{self.first}", "--out", folder)

    def add(self, operator, *flags, env=None):
        """Starts a node of `operator`, who is invited by the founder. None is a stranger."""
        port, home = free_port() if self.nodes else self.first, self.folder / f"n{len(self.nodes)}"
        if operator is None:
            who = ["--charter", self.folder / "charter.json"]
            who += [] if "--bootstrap" in flags else ["--bootstrap", f"127.0.0.1:{self.first}"]
        else:
            who = [self.folder / f"{operator}.json"]
            if not who[0].exists():
                run("invite", operator, "--from", self.folder / "founder.json", "--out", who[0])
        address = f"127.0.0.1:{port}"
        run(
            "join",
            *who,
            "--config",
            home / "node.toml",
            "--address",
            address,
            "--listen",
            address,
            "--api",
            address,
            *flags,
        )
        node = Node(
            {
                "name": operator,
                "api": f"http://{address}",
                "port": port,
                "config": str(home / "node.toml"),
                "data": str(home / "data"),
                "token": (home / "admin.token").read_text().strip(),
            }
        )
        self.nodes.append(node)
        node.start()
        return node

    def stores(self, count, *flags):
        stores = []
        for number in range(count):
            stores.append(self.add(f"store{number}", *flags))
            time.sleep(0.5)
        ready(*stores)
        return stores


def ready(*nodes):
    need(within(60, lambda: all(node.ready() for node in nodes)), "the nodes did not become ready")


def status(node):
    return node.call("GET", "/v1/status")[1]


def user(node, name):
    """The node, as a new user with the default rate and quota sees it."""
    code, made = node.call("POST", "/v1/users", json.dumps({"name": name}), {"Content-Type": "application/json"})
    need(code == 201, f"no user: {code} {made}")
    return Node({"api": node.api, "token": made["token"]})


@contextmanager
def network():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped at the time limit"))
    with tempfile.TemporaryDirectory() as scratch:
        net = Network(Path(scratch))
        try:
            yield net
        finally:
            for node in net.nodes:
                node.child.kill()
                node.child.wait()
