"""Drives a built Ledgerpost from outside, through its command line and HTTP API alone."""

import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import quote, urlencode, urlsplit

from admin_pass import with_pass

BINARY = Path(os.environ.get("LEDGERPOST", "target/release/ledgerpost")).resolve()


def need(holds, figure):
    if not holds:
        sys.exit(figure)


def binary():
    need(BINARY.exists(), "no target/release/ledgerpost: run cargo build --release")
    return str(BINARY)


def ledgerpost(*args):
    return subprocess.run([binary(), *map(str, args)], capture_output=True, text=True)


def within(seconds, check):
    """True once check() is, tried until the time is up."""
    deadline = time.monotonic() + seconds
    while not check():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def each(work, items, threads=32):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


class Node:
    def __init__(self, entry):
        self.__dict__.update(entry)
        self.child = None

    def open(self, method, path, body=None, headers=None, timeout=12):
        link = http.client.HTTPConnection(urlsplit(self.api).netloc, timeout=timeout)
        token = with_pass(self.token, getattr(self, "data", None))
        link.request(method, path, body, {"Authorization": f"Bearer {token}", **(headers or {})})
        return link.getresponse()

    def call(self, *args, **options):
        """(status, JSON). Status 0 is no answer."""
        try:
            with self.open(*args, **options) as reply:
                status, body = reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, {}
        with suppress(ValueError):
            return status, json.loads(body)
        return status, {}

    def publish(self, topic, text, **headers):
        return self.call("POST", f"/v1/topics/{quote(topic, safe='')}/messages", text.encode(), headers)

    def page(self, topic, **query):
        return self.call("GET", f"/v1/topics/{quote(topic, safe='')}/messages?{urlencode(query)}")

    def listen(self, topic):
        """A list that fills with the topic's live messages."""
        stream, heard = self.open("GET", f"/v1/topics/{quote(topic, safe='')}/events", timeout=120), []

        def read():
            with suppress(OSError, http.client.HTTPException):
                for line in stream:
                    if line.startswith(b"data:") and line[5:].strip():
                        heard.append(json.loads(line[5:]))

        threading.Thread(target=read, daemon=True).start()
        return heard

    def peers(self):
        return {peer["id"]: peer for peer in self.call("GET", "/v1/peers")[1].get("peers", [])}

    def ready(self):
        return self.call("GET", "/v1/health", timeout=2)[0] == 200

    def kill(self):
        os.kill(self.pid, signal.SIGKILL)
        if self.child:
            self.child.wait()
        time.sleep(0.3)

    def start(self):
        self.child = subprocess.Popen(
            [binary(), "node", "--config", self.config], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        self.pid = self.child.pid

    def held(self):
        """Ids on this stopped store's disk."""
        return set(ledgerpost("inspect", "messages", self.data).stdout.split())

    def files(self):
        return [path for path in Path(self.data).rglob("*") if path.is_file()]


def walk(nodes, topic, limit=500):
    """The whole topic, oldest first, a different node for each page. None if a page is refused."""
    messages, query = [], {"limit": limit}
    for turn in range(100_000):
        status, page = nodes[turn % len(nodes)].page(topic, **query)
        if status != 200:
            return None
        messages = page["messages"] + messages
        if page["older"] is None:
            return messages
        query["before"] = page["older"]
    sys.exit("paging never ends")


def fill(nodes, topics, count, size=40):
    """Publishes count messages, all of which must be acknowledged: {id: (topic, text)}."""

    def one(n):
        topic, text = topics[n % len(topics)], f"{n} ".ljust(size, "x")
        node, key, deadline = nodes[n % len(nodes)], {"Idempotency-Key": os.urandom(8).hex()}, time.monotonic() + 30
        # So many at once can be more than the stores take.
        while (answer := node.publish(topic, text, **key))[1].get(
            "error"
        ) == "overloaded" and time.monotonic() < deadline:
            time.sleep(0.2)
        status, reply = answer
        need(status == 201, f"set-up: an honest publish got {status} {reply}")
        return reply["id"], (topic, text)

    acked = dict(each(one, range(count)))
    need(len(acked) == count, "two publishes share an id")
    return acked


def missing(nodes, acked):
    """How many acknowledged messages history lacks or alters. None if it refuses to answer."""
    topics = sorted({topic for topic, _ in acked.values()})
    walks = each(lambda topic: walk(nodes, topic), topics, threads=8)
    if None in walks:
        return None
    seen = {m["id"]: (m["topic"], m.get("text")) for messages in walks for m in messages}
    need(len(seen) == sum(map(len, walks)), "history repeats a message")
    return sum(seen.get(key) != value for key, value in acked.items())


def checkpoints(nodes):
    """{(node id, peer id): checkpoint}, each with both signatures verified."""
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    found = {}
    for node, peers in zip(nodes, each(Node.peers, nodes)):
        for other, peer in peers.items():
            point = peer["checkpoint"]
            need(point or peer["balance"] == 0, "a balance without a checkpoint")
            if point:
                for signer in (node.id, other):
                    Ed25519PublicKey.from_public_bytes(bytes.fromhex(signer)).verify(
                        bytes.fromhex(point["signatures"][signer]), bytes.fromhex(point["signed_bytes"])
                    )
                owed, forgiven = point["owed"], point["forgiven"]
                need(
                    peer["balance"] == owed[other] - forgiven[node.id] - owed[node.id] + forgiven[other],
                    "a balance does not follow from its checkpoint",
                )
                found[node.id, other] = point
    return found


def agree(nodes):
    points, ids = checkpoints(nodes), {node.id for node in nodes}
    return bool(points) and all(
        points.get((b, a), {}).get("signed_bytes") == point["signed_bytes"]
        for (a, b), point in points.items()
        if b in ids
    )


def rolled_back(before, after):
    """How many links have a total below the one that they showed before."""
    return sum(
        link not in after
        or any(
            after[link][total][side] < value for total in ("owed", "forgiven") for side, value in point[total].items()
        )
        for link, point in before.items()
    )


class Cluster:
    def __init__(self, folder):
        self.folder = folder
        everyone = [Node(entry) for entry in json.loads((folder / "cluster.json").read_text())["nodes"]]
        self.freeloaders = [node for node in everyone if "freeloader" in node.roles]
        self.nodes = [node for node in everyone if node not in self.freeloaders]
        self.stores = [node for node in self.nodes if "store" in node.roles]
        self.relays = [node for node in self.nodes if node not in self.stores]

    def control(self, verb, *nodes):
        done = ledgerpost("cluster", verb, "--dir", self.folder, *(node.name for node in nodes))
        need(done.returncode == 0, f"cluster {verb}: {done.stderr.strip()[-150:]}")


@contextmanager
def cluster(flags):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped at the time limit"))
    with tempfile.TemporaryDirectory() as scratch:
        folder, said, net = Path(scratch) / "net", Path(scratch) / "errors", None
        with said.open("w") as errors:
            command = [binary(), "cluster", "up", "--dir", folder, *flags.split()]
            launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=errors)
        try:
            # It has a time limit for each node, and stores join at about one a second.
            while not (folder / "cluster.json").exists():
                need(launcher.poll() is None, f"set-up: cluster up: {' '.join(said.read_text().split())[-300:]}")
                time.sleep(0.1)
            net = Cluster(folder)
            yield net
        finally:
            for node in net.nodes if net else []:
                if node.child:
                    node.child.kill()
                    node.child.wait()
            launcher.terminate()
            launcher.wait()


def resident_mib(node):
    return int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) * 4096 >> 20
