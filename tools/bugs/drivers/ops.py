"""Runs a network as its operators would: found, invite, join, node. Loopback only."""

import collections
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import quote, urlencode

from admin_pass import with_pass

BINARY = str(Path(os.environ.get("LEDGERPOST", "target/release/ledgerpost")).resolve())
BEGAN = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def within(seconds, check, step=0.1):
    deadline = time.monotonic() + seconds
    while not check():
        if time.monotonic() > deadline:
            return False
        time.sleep(step)
    return True


class Node:
    def __init__(self, net, name, port, store):
        self.net, self.name, self.port, self.store = net, name, port, store
        self.home, self.child, self.binary = net.folder / name, None, net.binary
        self.data, self.config = self.home / "data", self.home / "node.toml"
        self.address, self.api = f"{net.ip}:{port + 1}", f"{net.ip}:{port}"

    def __repr__(self):
        return self.name

    def start(self, env=None, **options):
        with open(self.net.folder / f"{self.name}.log", "ab") as log:
            self.child = subprocess.Popen(
                [self.binary, "node", "--config", self.config],
                stdout=log,
                stderr=log,
                env={**os.environ, **(env or {})},
                **options,
            )
        return self

    def running(self):
        return self.child is not None and self.child.poll() is None

    def stop(self, how=signal.SIGTERM):
        child, self.child = self.child, None
        if child and child.poll() is None:
            child.send_signal(how)
            child.send_signal(signal.SIGCONT)
            try:
                child.wait(30)
            except subprocess.TimeoutExpired:
                say(f"{self} did not stop in 30 s")
                child.kill()
                child.wait()

    def kill(self):
        self.stop(signal.SIGKILL)

    def call(self, method, path, body=None, headers=None, timeout=12, token=None):
        """(status, JSON). Status 0 is no answer."""
        link = http.client.HTTPConnection(self.api, timeout=timeout)
        token = token or with_pass(self.token, self.data)
        try:
            link.request(method, path, body, {"Authorization": f"Bearer {token}", **(headers or {})})
            reply = link.getresponse()
            status, body = reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()
        with suppress(ValueError):
            return status, json.loads(body)
        return status, {}

    def publish(self, topic, text, token=None, **headers):
        return self.call("POST", f"/v1/topics/{quote(topic, safe='')}/messages", text.encode(), headers, token=token)

    def page(self, topic, token=None, **query):
        return self.call("GET", f"/v1/topics/{quote(topic, safe='')}/messages?{urlencode(query)}", token=token)

    def walk(self, topic):
        """(ids, None), or (None, the refusal)."""
        ids, query = [], {"limit": 500}
        while True:
            status, page = self.page(topic, **query)
            if status != 200:
                return None, (status, page.get("message"))
            ids += [message["id"] for message in page["messages"]]
            if page["older"] is None:
                return ids, None
            query["before"] = page["older"]

    def health(self):
        return self.call("GET", "/v1/health", timeout=2)

    def ready(self):
        return self.health()[0] == 200

    def status(self):
        return self.call("GET", "/v1/status")[1]

    def cli(self, *args, timeout=60):
        return self.net.cli(*args, "--config", self.config, timeout=timeout, binary=self.binary)

    def edit(self, old, new):
        text = self.config.read_text()
        assert old in text, f"{old} is not in {self}'s config"
        self.config.write_text(text.replace(old, new))

    def held(self):
        return set(self.net.cli("inspect", "messages", self.data, binary=BINARY).stdout.split())

    def log(self):
        return (self.net.folder / f"{self.name}.log").read_text(errors="replace")


class Network:
    def __init__(self, folder, binary=BINARY, founders=1):
        self.folder, self.binary, self.nodes, self.ports = folder, binary, {}, iter(range(21000, 22000, 2))
        self.ip = "127." + ".".join(str(random.SystemRandom().randrange(70, 250)) for _ in range(3))
        self.acked, self.refused, self.busy, self.writers = {}, collections.Counter(), False, []
        self.must("found", "harbor", "--bootstrap", f"{self.ip}:21001", "--founders", founders)

    def cli(self, *args, timeout=60, binary=None):
        try:
            return subprocess.run(
                [binary or self.binary, *map(str, args)],
                capture_output=True,
                text=True,
                cwd=self.folder,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(args, 124, (late.stdout or b"").decode(), "still running")

    def must(self, *args):
        done = self.cli(*args)
        assert done.returncode == 0, f"{args}: {done.stderr}"
        return done.stdout

    def invite(self, name, *flags, by="founder"):
        self.must("invite", name, "--from", f"{by}.json", *flags)

    def join(self, name, operator, store="20GB", *flags):
        node = Node(self, name, next(self.ports), store)
        said = self.must(
            "join",
            f"{operator}.json",
            "--config",
            node.config,
            "--address",
            node.address,
            "--listen",
            node.address,
            "--api",
            node.api,
            *(["--store", store] if store else []),
            *flags,
        )
        node.id, node.token = said.split()[3], (node.home / "admin.token").read_text().strip()
        self.nodes[name] = node
        return node

    def add(self, name, operator=None, store="20GB", *flags, wait=40):
        """Invites the operator if need be, joins, starts, and waits until the node is ready."""
        operator = operator or name
        if not (self.folder / f"{operator}.json").exists():
            self.invite(operator)
        node = self.join(name, operator, store, *flags).start()
        if wait and not within(wait, node.ready):
            say(f"{node} is not ready after {wait} s: {node.health()}")
        return node

    def begin(self, *sizes):
        """The first three stores, a to c, each of its own operator."""
        sizes = sizes or ["20GB"] * 3
        nodes = [self.add(name, "founder" if name == "a" else name, size, wait=0) for name, size in zip("abc", sizes)]
        assert self.all_ready() and len(self.up()) >= 3, "the first three stores did not become ready"
        return nodes

    def up(self):
        return [node for node in list(self.nodes.values()) if node.running()]

    def all_ready(self, seconds=40):
        return within(seconds, lambda: all(node.ready() for node in self.up()))

    def write(self, node, topic, size=60):
        status, reply = node.publish(topic, f"{random.random()} ".ljust(size, "x"))
        if status == 201:
            self.acked[reply["id"]] = topic
        else:
            self.refused[status, reply.get("message", "")[:230]] += 1
        return status

    def fill(self, count, topics=32, size=60):
        nodes = self.up()
        with ThreadPoolExecutor(8) as pool:
            return collections.Counter(
                pool.map(lambda n: self.write(random.choice(nodes), f"t{n % topics}", size), range(count))
            )

    def load(self, writers=3, pause=0.05, topics=32, size=60, most=20_000):
        """Users publish through every running node until quiet() is called."""

        def writer():
            for _ in range(most):
                if not self.busy:
                    return
                if nodes := self.up():
                    self.write(random.choice(nodes), f"t{random.randrange(topics)}", size)
                time.sleep(pause)

        self.busy, self.writers = True, [threading.Thread(target=writer, daemon=True) for _ in range(writers)]
        for thread in self.writers:
            thread.start()

    def quiet(self):
        self.busy = False
        for thread in self.writers:
            thread.join()

    def read(self, nodes=None):
        """(acknowledged messages that whole pages lack, by node; refusals)."""
        wanted = collections.defaultdict(set)
        for key, topic in list(self.acked.items()):
            wanted[topic].add(key)
        holes, refusals = collections.Counter(), collections.Counter()

        def one(job):
            node, topic = job
            ids, refusal = node.walk(topic)
            if ids is None:
                refusals[node.name, refusal] += 1
            elif lacking := len(wanted[topic] - set(ids)) + len(ids) - len(set(ids)):
                holes[node.name] += lacking

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(one, [(node, topic) for node in nodes or self.up() for topic in wanted]))
        return holes, refusals

    def copies(self, nodes=None):
        """How many acknowledged messages are on 0, 1, 2, and 3 or more of the running stores' disks."""
        acked = list(self.acked)
        disks = [node.held() for node in nodes or self.up() if node.store]
        return dict(sorted(collections.Counter(min(3, sum(key in disk for disk in disks)) for key in acked).items()))

    def check(self, step):
        copies, (holes, refusals) = self.copies(), self.read()
        sound = not holes and not refusals and set(copies) <= {3}
        say("ok  " if sound else "BAD ", step, f"copies={copies} holes={dict(holes)}")
        for (name, refusal), count in refusals.most_common(4):
            say("     page refused", count, name, refusal)
        refused, self.refused = self.refused, collections.Counter()
        for refusal, count in refused.most_common(4):
            say("     publish refused", count, refusal)
        for node in self.nodes.values():
            if node.child and not node.running():
                say(f"     {node} DIED with {node.child.returncode}: {node.log()[-400:]}")
            elif node.child and ((health := node.health())[0] != 200 or "warning" in health[1]):
                say("     health", node, health)
        return sound


@contextmanager
def network(**options):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped at the time limit"))
    folder = Path(tempfile.mkdtemp())
    net = Network(folder, **options)
    try:
        yield net
    finally:
        net.busy = False
        for node in net.nodes.values():
            node.stop()
        if os.environ.get("KEEP"):
            say("kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
