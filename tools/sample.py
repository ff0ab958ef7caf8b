"""Runs a small network on a released program, and keeps its folders for later releases to open.

    python3 tools/sample.py PROGRAM crates/node/tests/releases/NAME

The network has chapters, a store with further places, one that was voted out, a revoked operator, users, cursors
and the key of a retry.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

# The saved directory names the stores' addresses, so they cannot be chosen afresh by whoever opens the sample.
HOST, FIRST_PORT = "127.77.0.2", 7800
# Small stores soon close a segment, and give it its index.
SIZES = ["1MB"] * 6 + ["4MB", "1MB", "1MB"]
KEPT, LARGE, DEAD, REVOKED = range(7), 6, 7, 8
TOKEN = "0123456789abcdef0123456789abcdef"


def until(check: Callable[[], object]) -> None:
    for _ in range(1200):
        try:
            if check():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise TimeoutError("the network did not get there in two minutes")


class Network:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.running: dict[int, subprocess.Popen[bytes]] = {}

    def run(self, line: str) -> str:
        return subprocess.check_output([self.program, *line.split()], cwd=self.folder, text=True).strip()

    def join(self, n: int) -> None:
        address = f"{HOST}:{FIRST_PORT + n}"
        self.run(f"invite op{n} --from founder.json")
        where = f"--address {address} --listen {address} --api {address}"
        self.run(f"join op{n}.json --config {n}/node.toml {where} --store {SIZES[n]}")
        (self.folder / f"{n}/admin.token").write_text(TOKEN)
        config = self.folder / f"{n}/node.toml"
        text = config.read_text().replace("[store]\n", '[store]\nvote_out_after = "15s"\n')
        text = text.replace("[ledger]\n", '[ledger]\ncheckpoint_interval = "1s"\nallowances = false\n')
        config.write_text(text + '\n[impairment]\nlargest_chapter = "32kB"\n')
        self.start(n)

    def start(self, n: int) -> None:
        command = [str(self.program), "node", "--config", f"{n}/node.toml", "--log=warn"]
        self.running[n] = subprocess.Popen(command, cwd=self.folder)

    def stop(self, *nodes: int) -> None:
        for n in nodes:
            self.running[n].terminate()
        for n in nodes:
            self.running.pop(n).wait()

    def open(self, n: int, path: str, body: str | None = None, token: str = TOKEN, **headers: str) -> Any:
        url, data = f"http://{HOST}:{FIRST_PORT + n}/v1/{path}", None if body is None else body.encode()
        request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}", **headers})
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=15)

    def call(self, n: int, path: str, body: str | None = None, token: str = TOKEN) -> Any:
        with self.open(n, path, body, token) as answer:
            return json.load(answer)

    def settle(self, stores: int) -> None:
        until(lambda: all(self.call(n, "health") and self.call(n, "status")["stores"] == stores for n in self.running))


def live(net: Network) -> dict[str, Any]:
    net.run(f"found sample --bootstrap {HOST}:{FIRST_PORT}")
    for n in range(len(SIZES)):
        net.join(n)
        if n >= 2:
            net.settle(n + 1)
    ada, bob = (net.run(f"user add {name} --config 0/node.toml") for name in ["ada", "bob"])
    net.run("user quota ada --publish 5GB --config 0/node.toml")
    net.run("user revoke bob --config 0/node.toml")
    topics: dict[str, list[list[str]]] = {}
    cursors: list[dict[str, Any]] = []

    def publish(topic: str, padding: int = 0) -> None:
        sent = topics.setdefault(topic, [])
        text = f"{topic} {len(sent)}" + "." * padding
        sent.append([net.call(0, f"topics/{topic}/messages", text, ada)["id"], "ada", text])

    def spread() -> None:
        for number in range(16):
            publish(f"quiet{number}")
        for topic in ["quiet0", "busy"]:
            publish(topic)
            page = net.call(0, f"topics/{topic}/messages?limit=1")
            with net.open(0, f"topics/{topic}/events") as stream:
                event = next(line for line in stream if line.startswith(b"id:"))[3:].decode().strip()
            cursors.append(
                {"topic": topic, "read": len(topics[topic]), "older": page["older"], "newer": [page["newer"], event]}
            )

    spread()
    for _ in range(150):
        publish("busy", 500)
        time.sleep(0.1)
    spread()
    assert "." in cursors[-1]["newer"][0], "the busy topic has no chapters"

    gone = [net.call(n, "status")["id"] for n in [DEAD, REVOKED]]
    net.running[DEAD].kill()
    net.stop(DEAD)
    net.settle(len(SIZES) - 1)
    spread()
    net.run(f"revoke op{REVOKED} --from founder.json --config 0/node.toml")
    time.sleep(15)
    net.stop(REVOKED)
    net.settle(len(KEPT))
    spread()
    with net.open(0, "topics/general/messages", "once", ada, **{"Idempotency-Key": "k1"}) as answer:
        topics["general"] = [[json.load(answer)["id"], "ada", "once"]]
    time.sleep(5)
    assert net.call(LARGE, "status")["store"]["replica"]["spans"] > len(KEPT), "the large store has one place"
    assert any(net.folder.glob("[0-6]/data/log/*.index")), "no segment was closed"
    net.stop(*KEPT)
    return {"user_token": ada, "revoked_token": bob, "topics": topics, "cursors": cursors, "gone": gone}


def main(program: Path, kept: Path) -> None:
    kept.mkdir()
    with tempfile.TemporaryDirectory() as scratch:
        net = Network(program.resolve(), Path(scratch))
        try:
            expected = live(net)
            for n in KEPT:
                shutil.copytree(net.folder / str(n), kept / str(n))
            for name in ["founder.json", f"op{REVOKED}.json"]:
                shutil.copy(net.folder / name, kept / name)
            # Alone, a node shows just what its folder holds.
            net.start(0)
            until(lambda: net.call(0, "status"))
            peers = net.call(0, "peers")["peers"]
            expected["checkpoints"] = {peer["id"]: peer["checkpoint"] for peer in peers if peer["checkpoint"]}
            (kept / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
        finally:
            net.stop(*net.running)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
