#!/usr/bin/env python3
"""Fills six stores, and then changes their groups under a steady load of publishes and pages.

    LEDGERPOST=target/release/ledgerpost scripts/regrouping.py join leave vote [--messages 10000000]

Exits 1 if a request is refused, p99 passes a second, or an acknowledged message is missing. With --faults,
stores are killed and cut off meanwhile, and only the last counts.
The nodes' data goes to $TMPDIR: about 1.2 GB for each million messages of the default size.
"""

import argparse
import asyncio
import http.client
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PROGRAM = os.environ.get("LEDGERPOST", "target/release/ledgerpost")
STORES, TOPICS, BATCH, PAGE = 6, 2000, 200, 50
PERIOD_S, P99_S, AFTER_S, VOTE_OUT_S = 0.02, 1.0, 5, 20

NUMBER = rb"[\x80-\xff]*[\x00-\x7f]"
RECEIPT = re.compile(NUMBER + rb"\x01\x10.{16}" + NUMBER + rb"(?:\x03.{99}|\x04.{132}|\x05.{165})", re.DOTALL)
HELLO = re.compile(rb"\x00\x00\x20.{32}\x05admin" + NUMBER, re.DOTALL)
REFUSAL = re.compile(b"(" + NUMBER + rb")\x05.(" + NUMBER + b")", re.DOTALL)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("changes", nargs="+", choices=["join", "grow", "leave", "vote"])
    add("--messages", type=int, default=2_000_000)
    add("--size", type=int, default=40, help="of a payload")
    add("--rtt-ms", type=int, default=0, help="with 2%% loss, once the stores are filled")
    add("--faults", type=int, metavar="SEED")
    add("--limit-s", type=int, default=1800, help="for each change")
    return parser.parse_args()


def wait_for(what: str, limit_s: float, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + limit_s
    while not holds():
        if time.monotonic() > deadline:
            sys.exit(f"not within {limit_s} s: {what}")
        time.sleep(0.1)


class Node:
    def __init__(self, entry: Json) -> None:
        self.name: str = entry["name"]
        self.host: str = entry["api"].removeprefix("http://")
        self.token: str = entry["token"]
        self.pid: int = entry["pid"]
        self.config = Path(entry["config"])
        self.child: subprocess.Popen[bytes] | None = None

    def call(self, method: str, path: str, body: bytes | None = None) -> Json | None:
        """The answer, or None if it is refused."""
        link = http.client.HTTPConnection(self.host, timeout=12)
        try:
            link.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
            reply = link.getresponse()
            answer: Json = json.loads(reply.read() or "{}")
            return answer if reply.status < 300 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def is_ready(self) -> bool:
        return self.call("GET", "/v1/health") is not None

    def store(self, part: str, field: str) -> int:
        return int(((self.call("GET", "/v1/status") or {}).get("store") or {}).get(part, {}).get(field, 0))

    def end(self, how: signal.Signals) -> None:
        os.kill(self.pid, how)
        if self.child:
            self.child.wait()
        wait_for(f"{self.name} has ended", 60, lambda: not Path(f"/proc/{self.pid}/fd/0").exists())
        self.child = None

    def start(self) -> None:
        command = [PROGRAM, "node", "--config", str(self.config)]
        with self.config.with_name("node.log").open("ab") as log:
            self.child = subprocess.Popen(command, stdout=log, stderr=log)
        self.pid = self.child.pid

    def restart_with(self, edit: Callable[[str], str]) -> None:
        self.end(signal.SIGTERM)
        self.config.write_text(edit(self.config.read_text()))
        self.start()


@contextmanager
def cluster(folder: Path) -> Iterator[list[Node]]:
    """The stores, a relay that can become one, and the users' relay."""
    settings = ["ledger.allowances=false", f"store.vote_out_after={VOTE_OUT_S}s", "store.max_bytes=100GB"]
    command = [PROGRAM, "cluster", "up", "--dir", str(folder), "--nodes", str(STORES + 2), "--stores", str(STORES)]
    command += [word for setting in settings for word in ("--set", setting)]
    launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    nodes: list[Node] = []
    try:
        wait_for("the cluster is up", 40, (folder / "cluster.json").exists)
        nodes += map(Node, json.loads((folder / "cluster.json").read_text())["nodes"])
        yield nodes
    finally:
        for child in [node.child for node in nodes if node.child] + [launcher]:
            child.terminate()
            child.wait()


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def of_varint(encoded: bytes) -> int:
    return sum((byte & 127) << 7 * at for at, byte in enumerate(encoded))


async def pour(node: Node, batches: Iterator[list[bytes]]) -> None:
    """Publishes over one binary WebSocket, until each item of each batch has its receipt."""
    reader, writer = await asyncio.open_connection(*node.host.split(":"))
    writer.write(
        f"GET /v1/ws HTTP/1.1\r\nHost: {node.host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {'A' * 22}==\r\nAuthorization: Bearer {node.token}\r\n"
        "Sec-WebSocket-Protocol: ledgerpost.v1.binary\r\n\r\n".encode()
    )
    await reader.readuntil(b"\r\n\r\n")

    def send(items: list[bytes]) -> None:
        body = b"".join(items)
        width = 0 if len(body) < 126 else 2 if len(body) < 1 << 16 else 8
        length = bytes([128 | {0: len(body), 2: 126, 8: 127}[width]]) + (len(body).to_bytes(width) if width else b"")
        writer.write(b"\x82" + length + bytes(4) + body)

    for items in batches:
        send(items)
        left = len(items)
        while left:
            size = (await reader.readexactly(2))[1]
            if size > 125:
                size = int.from_bytes(await reader.readexactly(2 if size == 126 else 8))
            answers, at, again = await reader.readexactly(size), 0, []
            while at < size:
                if receipt := RECEIPT.match(answers, at):
                    at, left = receipt.end(), left - 1
                elif hello := HELLO.match(answers, at):
                    at = hello.end()
                elif refusal := REFUSAL.match(answers, at):
                    tag, length = map(of_varint, refusal.groups())
                    at = refusal.end() + length
                    again.append(items[tag - 1])
                else:
                    sys.exit(f"an unknown answer: {answers[at : at + 40]!r}")
            if again:
                await asyncio.sleep(0.1)
                send(again)
    writer.close()


async def fill(node: Node, messages: int, size: int) -> None:
    def item(number: int) -> bytes:
        topic = f"t{number}".encode()
        return varint(number % BATCH + 1) + b"\0" + varint(len(topic)) + topic + b"\0" + varint(size) + b"x" * size

    kinds = [[item(number) for number in range(first, first + BATCH)] for first in range(0, TOPICS, BATCH)]
    batches = (kinds[turn % len(kinds)] for turn in range(messages // BATCH))
    await asyncio.gather(*(pour(node, batches) for _ in range(24)))


class Load:
    """Publishes and pages at a steady rate, of which a few topics get most."""

    def __init__(self, relay: Node) -> None:
        self.relay = relay
        self.acknowledged: dict[str, list[str]] = {}
        self.short_pages = 0

    def publish(self, topic: str) -> bool:
        receipt = self.relay.call("POST", f"/v1/topics/{topic}/messages", b"hello")
        if receipt:
            self.acknowledged.setdefault(topic, []).append(receipt["id"])
        return receipt is not None

    def page(self, topic: str) -> bool:
        page = self.relay.call("GET", f"/v1/topics/{topic}/messages?limit={PAGE}")
        self.short_pages += page is not None and len(page["messages"]) < PAGE
        return page is not None

    def until(self, done: Future[float]) -> list[list[tuple[bool, float]]]:
        """Whether each publish and each page was served, and how long it took from when it was due."""

        def timed(request: Callable[[str], bool], due: float) -> tuple[bool, float]:
            return request(f"t{int(TOPICS ** random.random()) - 1}"), time.monotonic() - due

        due, pairs = time.monotonic(), []
        with ThreadPoolExecutor(1000) as pool:
            while not done.done():
                pairs.append([pool.submit(timed, request, due) for request in (self.publish, self.page)])
                due += PERIOD_S
                time.sleep(max(due - time.monotonic(), 0))
        return [[it.result() for it in kind] for kind in zip(*pairs)]

    def missing(self, topic: str, poured: int) -> int:
        ids: set[str] = set()
        query: str | None = ""
        while query is not None:
            page = self.relay.call("GET", f"/v1/topics/{topic}/messages?limit=500{query}")
            if page is None:
                sys.exit(f"a page of {topic} is still refused")
            ids |= {message["id"] for message in page["messages"]}
            query = page["older"] and f"&before={page['older']}"
        live = set(self.acknowledged.get(topic, []))
        return len(live - ids) + max(poured - len(ids - live), 0)


class Network:
    def __init__(self, folder: Path, nodes: list[Node], limit_s: int) -> None:
        self.folder, self.limit_s = folder, limit_s
        self.stores, self.spare, self.relay = nodes[:STORES], nodes[STORES], nodes[-1]
        self.faults = threading.Lock()

    def listed(self) -> int:
        return int((self.relay.call("GET", "/v1/status") or {}).get("stores", 0))

    def fullest(self) -> Node:
        with self.faults:
            store = max(self.stores, key=lambda it: it.store("log", "messages"))
            print(f"{store.name} holds {store.store('log', 'bytes') / 1e9:.1f} GB")
        return store

    def join(self) -> None:
        section = re.findall(r"\[store\][^[]*", self.stores[0].config.read_text().replace("dead = []", ""))[0]
        self.spare.restart_with(lambda config: f"{config}\n{section}")
        self.stores.append(self.spare)
        wait_for("it is listed", self.limit_s, lambda: self.listed() == len(self.stores))
        self.at_rest()

    def grow(self) -> None:
        store = self.fullest()
        spans = store.store("replica", "spans")
        with self.faults:
            store.restart_with(lambda config: config.replace('"100GB"', '"400GB"'))
        wait_for("it has more places", self.limit_s, lambda: store.store("replica", "spans") > spans)
        self.at_rest()

    def leave(self) -> None:
        store = self.fullest()

        def has_left() -> bool:
            store.call("POST", "/v1/leave")
            return bool(store.store("replica", "handed_over"))

        wait_for("it has handed over", self.limit_s, has_left)
        self.remove(store)

    def vote(self) -> None:
        self.remove(self.fullest())
        wait_for("it is voted out", self.limit_s, lambda: self.listed() == len(self.stores))

    def remove(self, store: Node) -> None:
        with self.faults:
            self.stores.remove(store)
            store.end(signal.SIGKILL)

    def at_rest(self) -> None:
        """Waits until the stores are ready, and have copied nothing for a while."""
        copied = None
        while copied != (copied := [it.store("replica", "copied_bytes") >> 20 for it in self.stores]):
            time.sleep(4)
        wait_for("all are ready", self.limit_s, lambda: all(it.is_ready() for it in self.stores))

    def strike_until(self, done: Future[float], rng: random.Random) -> int:
        """Kills or cuts off one store at a time, with pauses that double, so that the change can end."""
        strikes = 0
        while not done.done():
            time.sleep(rng.uniform(0, 2 ** (1 + strikes / 2)))
            with self.faults:
                victim, pause = rng.choice(self.stores), rng.uniform(0, 4)
                if rng.random() < 0.5:
                    victim.end(signal.SIGKILL)
                    time.sleep(pause)
                    victim.start()
                else:
                    control = [PROGRAM, "cluster", "partition", "--dir", str(self.folder)]
                    subprocess.run([*control, victim.name], check=True, capture_output=True)
                    time.sleep(pause)
                    subprocess.run([PROGRAM, "cluster", "heal", *control[3:]], check=True, capture_output=True)
            strikes += 1
        return strikes


def measure(network: Network, load: Load, change: str, faults: random.Random | None) -> bool:
    def run() -> float:
        began = time.monotonic()
        getattr(network, change)()
        took = time.monotonic() - began
        time.sleep(AFTER_S)
        return took

    with ThreadPoolExecutor(2) as pool:
        done = pool.submit(run)
        strikes = pool.submit(network.strike_until, done, faults) if faults else None
        results = load.until(done)
    line, is_good = f"{change}: {done.result():.0f} s" + (f", {strikes.result()} faults" if strikes else ""), True
    for name, kind in zip(("publishes", "pages"), results):
        refused, times = sum(not it[0] for it in kind), sorted(it[1] for it in kind)
        p99 = times[len(times) * 99 // 100]
        line += f"; {name}: {refused} of {len(kind)} refused, p99 {p99:.2f} s, slowest {times[-1]:.2f} s"
        is_good &= refused == 0 and p99 <= P99_S
    print(line, flush=True)
    return is_good or faults is not None


def main() -> None:
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    with tempfile.TemporaryDirectory() as scratch, cluster(Path(scratch) / "net") as nodes:
        network, load = Network(Path(scratch) / "net", nodes, args.limit_s), Load(nodes[-1])
        asyncio.run(fill(network.relay, args.messages, args.size))
        slow = f'rtt = "{args.rtt_ms}ms"\njitter = "0s"\nloss_percent = 2.0'
        for node in nodes if args.rtt_ms else []:
            node.restart_with(lambda config: re.sub(r"rtt = .*\n.*\n.*", slow, config))
            wait_for(f"{node.name} is ready", args.limit_s, node.is_ready)
        time.sleep(15)
        network.at_rest()
        faults = None if args.faults is None else random.Random(args.faults)
        verdicts = [measure(network, load, change, faults) for change in args.changes]
        network.at_rest()
        # All the busy topics, and a tenth of the rest.
        topics = [f"t{number}" for number in range(TOPICS) if number < 50 or number % 10 == 0]
        with ThreadPoolExecutor(8) as pool:
            missing = sum(pool.map(lambda it: load.missing(it, args.messages // TOPICS), topics))
        print(f"{missing} messages missing in {len(topics)} topics, {load.short_pages} short pages")
        sys.exit(not all(verdicts) or missing + load.short_pages > 0)


if __name__ == "__main__":
    main()
