"""A real network that all the tests share: three stores and a relay, as processes."""

import atexit
import json
import os
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from threading import Thread
from typing import Any, TypeVar

import urllib3

T = TypeVar("T")

PROGRAM = os.environ["LEDGERPOST"]
CHECKOUT = Path(os.environ["CHECKOUT"])
# Far longer than anything takes: a test waits for a result, and never judges its speed.
PATIENCE = 90
FOLDER = Path(tempfile.mkdtemp(prefix="ledgerpost-python-"))
atexit.register(shutil.rmtree, FOLDER)


def eventually(find: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (found := find()):
        assert time.monotonic() < deadline, "it did not come in time"
        time.sleep(0.1)
    return found


def in_background(work: Callable[[], T]) -> Callable[[], T]:
    """Returns what waits for the result. Work that hangs fails its test, and does not hold up the others."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(work())
        except Exception as error:  # noqa: BLE001
            result.set_exception(error)

    Thread(target=run, daemon=True).start()
    return lambda: result.result(PATIENCE)


def take(stream: Iterable[T], count: int) -> list[T]:
    return in_background(lambda: list(islice(stream, count)))()


def start(*arguments: str) -> int:
    process = subprocess.Popen([PROGRAM, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(process.wait)
    atexit.register(process.terminate)
    return process.pid


@dataclass
class Node:
    name: str
    id: str
    api: str
    token: str
    pid: int
    config: str
    data: str

    def admin(self, method: str, path: str, body: object = None) -> Any:
        headers = {"Authorization": f"Bearer {self.token}", "Connection": "close"}
        response = urllib3.request(method, f"{self.api}/v1/{path}", json=body, headers=headers, timeout=PATIENCE)
        assert response.status < 300, response.data
        return response.json() if response.data else None

    def add_user(self, **fields: object) -> str:
        """Returns the token."""
        return str(self.admin("POST", "users", {"name": f"u{secrets.token_hex(8)}", **fields})["token"])

    def health(self) -> int | None:
        try:
            return urllib3.request("GET", f"{self.api}/v1/health", retries=False, timeout=PATIENCE).status
        except urllib3.exceptions.HTTPError:
            return None

    @contextmanager
    def killed(self) -> Iterator[None]:
        os.kill(self.pid, signal.SIGKILL)
        eventually(lambda: self.health() is None)
        try:
            yield
        finally:
            self.pid = start("node", "--config", self.config)
            eventually(lambda: self.health() == 200)

    @contextmanager
    def paused(self) -> Iterator[None]:
        os.kill(self.pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.pid, signal.SIGCONT)

    @contextmanager
    def cut_off(self) -> Iterator[None]:
        folder = Path(self.config).parents[1]
        subprocess.check_output([PROGRAM, "cluster", "partition", "--dir", folder, self.name])
        try:
            yield
        finally:
            subprocess.check_output([PROGRAM, "cluster", "heal", "--dir", folder])
            eventually(lambda: self.health() == 200)


def start_cluster(name: str, nodes: int) -> list[Node]:
    webhooks = 'api.notifications.allowed_networks=["127.0.0.1/32"]'
    start("cluster", "up", "--dir", str(FOLDER / name), f"--nodes={nodes}", "--stores=3", "--set", webhooks)
    manifest = FOLDER / name / "cluster.json"
    eventually(manifest.exists)
    return [Node(*(it[field] for field in Node.__match_args__)) for it in json.loads(manifest.read_text())["nodes"]]


store, _, _, relay = start_cluster("shared", nodes=4)
