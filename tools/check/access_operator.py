"""An operator who keeps some siblings, and does what the manual and her nodes tell her."""

import json
import re
import secrets
import shutil
import signal
import subprocess
import time
from contextlib import closing
from dataclasses import replace
from itertools import count
from pathlib import Path
from typing import Any

from . import api
from .cases.stage import until
from .network import PATIENCE, Network
from .record import NO_ANSWER, Node

NOT_NOW = (NO_ANSWER, 429, 503)


def ask(node: Node, token: str, method: str, path: str, fields: object = None, patience: float = 0) -> tuple[int, Any]:
    """The status, and the answer or the reason. For so long it retries what is refused for now."""
    deadline, call = time.time() + patience, secrets.token_hex(8)
    body = None if fields is None else json.dumps(fields).encode()
    for number in count(1):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        headers |= {"Ledgerpost-Try": f"{call}/{number}"} if patience and path.startswith("/v1/chat/") else {}
        with closing(api.Connection(node).http) as http:
            try:
                http.request(method, path, body, headers)
                response = http.getresponse()
                status, answer = response.status, json.loads(response.read() or "{}")
            except api.BROKEN as error:
                status, answer = NO_ANSWER, {"message": type(error).__name__}
        if status not in NOT_NOW or time.time() > deadline:
            break
        time.sleep(0.2)
    return (200, answer) if status // 100 == 2 else (status, answer["message"])


class Operator:
    def __init__(self, network: Network) -> None:
        self.network, self.secret = network, network.out / "siblings.secret"
        self.ids = {node.name: node.id for node in network.nodes}
        self.backups: dict[str, list[Path]] = {node.name: [] for node in network.nodes}
        self.started: dict[str, float] = {}
        self.numbers = count()

    def home(self, node: Node) -> Path:
        return self.network.config(node).parent

    def admin(self, node: Node) -> Node:
        """The node with the token that its file has now."""
        return replace(node, token=(self.home(node) / "admin.token").read_text().strip())

    def attempt(self, node: Node, *words: object) -> subprocess.CompletedProcess[str]:
        command = [str(self.network.binary), *map(str, words), f"--config={self.network.config(node)}"]
        return subprocess.run(command, capture_output=True, text=True, cwd=self.network.out, check=False)

    def run(self, node: Node, *words: object) -> str:
        deadline = time.time() + PATIENCE
        while (done := self.attempt(node, *words)).returncode:
            if time.time() > deadline:
                raise RuntimeError(f"{words} fails on {node.name}: {done.stderr}")
            time.sleep(1)
        return done.stdout

    def start(self, *nodes: Node) -> None:
        self.started |= {node.name: time.time() for node in nodes}
        self.network.start(nodes)

    def stop(self, node: Node, gently: bool = False) -> None:
        if node.name in self.network.running:
            self.network.kill([node], signal.SIGTERM if gently else signal.SIGKILL)

    def back_up(self, node: Node) -> None:
        folder = self.network.out / f"backup{next(self.numbers)}"
        self.run(node, "backup", folder)
        self.backups[node.name].append(folder)

    def set_aside(self, node: Node) -> Path:
        return self.home(node).rename(self.network.out / f"{node.name}.old{next(self.numbers)}")

    def restore(self, node: Node, backup: Path) -> None:
        """Of a stopped node."""
        self.set_aside(node)
        shutil.copytree(backup, self.home(node))

    def replace_machine(self, node: Node) -> str:
        """Of a stopped node, of which only the settings are kept. Returns its former id."""
        old, lost, address = self.set_aside(node), self.ids[node.name], node.api.removeprefix("http://")
        said = self.run(node, "join", f"{node.name}.json", f"--address={address}", f"--api={address}")
        for file in (self.network.config(node), self.network.clock(node)):
            shutil.copy(old / file.name, file)
        [self.ids[node.name]], self.backups[node.name] = re.findall("[0-9a-f]{64}", said), []
        return lost

    def write_secret(self, node: Node) -> None:
        self.secret.unlink(missing_ok=True)
        self.run(node, "sibling", "secret", self.secret, f"--url={node.api}")

    def add(self, node: Node) -> None:
        self.run(node, "sibling", "add", self.secret, f"--url={node.api}")

    def remove(self, sibling: str, through: Node) -> None:
        def is_gone() -> bool:
            has_failed = self.attempt(through, "sibling", "remove", sibling).returncode
            return not has_failed or sibling not in self.run(through, "sibling", "list")

        if not until(PATIENCE, is_gone):
            raise RuntimeError(f"{through.name} does not remove {sibling}")
        self.write_secret(through)

    def tend(self, node: Node) -> bool:
        """Returns once it admits tokens and warns of nothing: whether that took `user confirm`."""
        deadline, has_confirmed = time.time() + PATIENCE, False
        while True:
            status, said = ask(node, self.admin(node).token, "GET", "/v1/users")
            if status == 200 and (said := ask(node, "", "GET", "/v1/health")[1]) == {"ready": True}:
                return has_confirmed
            if time.time() > deadline:
                raise RuntimeError(f"after {PATIENCE} s {node.name} still says: {said}")
            if status == 503 and "operator must" in said:
                self.network.tell(f"{node.name} says: {said}")
                if "sibling add" in said:
                    self.add(node)
                else:
                    has_confirmed |= not self.attempt(node, "user", "confirm").returncode
            self.network.wait(0.1, 0.1)
