"""Stores on loopback, set up with `found`, `invite` and `join`, and the faults that the scripts beside this one need."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from founded import free_port
from harness import Node, binary, need, within


class Store(Node):
    env = None

    def start(self):
        with open(self.folder / "log.txt", "a") as log:
            self.child = subprocess.Popen(
                [binary(), "node", "--config", self.config],
                stdout=log,
                stderr=log,
                env={**os.environ, **(self.env or {})},
            )
        self.pid = self.child.pid

    def running(self):
        return bool(self.child) and self.child.poll() is None

    def note(self):
        """Remembers this process's resume note, which is in shared memory."""
        for link in Path(f"/proc/{self.pid}/fd").glob("*"):
            with suppress(OSError):
                if (path := os.readlink(link)).startswith("/dev/shm/ledgerpost-"):
                    self.notes.add(Path(path))

    def stop(self, how=signal.SIGTERM):
        if self.running():
            self.note()
            self.child.send_signal(how)
            self.child.send_signal(signal.SIGCONT)
            self.child.wait()

    def crash(self):
        self.stop(signal.SIGKILL)

    def power_cut(self):
        self.crash()
        for path in self.notes:
            path.unlink(missing_ok=True)

    def status(self):
        return self.call("GET", "/v1/status")[1]

    def health(self):
        return self.call("GET", "/v1/health", timeout=2)[1]

    def set(self, table, line):
        text, head = self.config.read_text(), f"\n[{table}]\n"
        before, _, after = (text if head in text else text + head).partition(head)
        end = (re.search(r"^\[", after, re.MULTILINE) or re.search(r"\Z", after)).start()
        own = re.sub(rf"(?m)^{line.split('=')[0].strip()} *=.*\n", "", after[:end])
        self.config.write_text(f"{before}{head}{line}\n{own}{after[end:]}")


class Network:
    def __init__(self, folder, settings):
        self.folder, self.settings, self.nodes, self.by_id, self.first = folder, settings, [], {}, free_port()
        self.run("found", "test", "--bootstrap", f"127.0.0.1:{self.first}")

    def run(self, *args):
        done = subprocess.run([binary(), *map(str, args)], cwd=self.folder, capture_output=True, text=True)
        need(done.returncode == 0, f"set-up: {args[0]}: {done.stderr.strip()[-300:]}")
        return done.stdout

    def add(self, size="20GB", serials=8):
        """A node of a new operator, yet to be started. With no size it is a relay."""
        name = f"op{len(self.nodes)}"
        address, folder = f"127.0.0.1:{free_port() if self.nodes else self.first}", self.folder / name
        others = [flag for it in self.nodes[:3] for flag in ("--bootstrap", it.address)]
        self.run("invite", name, "--from", "founder.json", "--nodes", serials)
        said = self.run(
            "join",
            f"{name}.json",
            "--config",
            folder / "node.toml",
            "--address",
            address,
            "--listen",
            address,
            "--api",
            address,
            *others,
            *(["--store", size] if size else []),
        )
        node = Store(
            {
                "name": name,
                "folder": folder,
                "config": folder / "node.toml",
                "data": folder / "data",
                "address": address,
                "api": f"http://{address}",
                "id": re.search("[0-9a-f]{64}", said)[0],
                "token": (folder / "admin.token").read_text().strip(),
                "notes": set(),
            }
        )
        for table, line in self.settings:
            if size or table != "store":
                node.set(table, line)
        self.nodes.append(node)
        self.by_id[node.id] = node
        return node

    def grow(self, *sizes, serials=8):
        """Starts a node of each size, in turn."""
        nodes = []
        for size in sizes:
            nodes.append(self.add(size, serials))
            nodes[-1].start()
            time.sleep(0.5)
        ready(*nodes)
        return nodes

    def homes(self, via, topic):
        """The three stores that take the topic's messages."""
        status, reply = via.publish(topic, "first")
        need(status == 201, f"set-up: a publish got {status} {reply}")
        return [self.by_id[it] for it in reply["copies"]]


def ready(*nodes, seconds=60):
    need(within(seconds, lambda: all(node.ready() for node in nodes)), "set-up: the nodes did not become ready")


@contextmanager
def network(*settings):
    """Each setting is a table and a line of every node's config."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("set-up: stopped at the time limit"))
    with tempfile.TemporaryDirectory() as scratch:
        net = Network(Path(scratch), settings)
        try:
            yield net
        finally:
            for node in net.nodes:
                node.power_cut()
