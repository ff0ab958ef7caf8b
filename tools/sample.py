"""Runs a small network on a released program, and keeps its folders for later releases to open.

    python3 tools/sample.py make PROGRAM crates/node/tests/releases/NAME
    python3 tools/sample.py open PROGRAM crates/node/tests/releases/NAME...

The network has chapters, a store with further places, one that was voted out, a revoked operator, users, cursors,
the key of a retry, messages that have expired, an IRC trail, accounts with their rooms, access that was ended, and two
siblings with a community. `open` checks the last five, and `crates/node/tests/network/releases.rs` the rest.
"""

import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

from check import irc, people
from check.cases.stage import call
from check.people import Person
from check.record import Node

# The saved directory names the stores' addresses, so they cannot be chosen afresh by whoever opens the sample.
HOST, FIRST_PORT, IRC_PORT, RECEIVER_PORT = "127.77.0.3", 7800, 7898, 7899
# Small stores soon close a segment, and give it its index.
SIZES = ["1MB"] * 6 + ["4MB", "1MB", "1MB"]
KEPT, ENDING, SIBLINGS, LARGE, DEAD, REVOKED = range(7), 4, (5, 6), 6, 7, 8
TOKEN = "0123456789abcdef0123456789abcdef"
REPLACED_TOKEN = TOKEN[::-1]
HOUR = 3600
BRIEF = 'retention = "10s"\n'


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
        shim, source = folder / "wrong_clock.so", Path(__file__).with_name("check") / "wrong_clock.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
        self.env = {**os.environ, "LD_PRELOAD": str(shim), "WRONG_CLOCK": str(folder / "clock")}
        self.set_clock(0)

    def set_clock(self, ahead: int) -> None:
        """While no node runs."""
        (self.folder / "clock").write_bytes(struct.pack("q", ahead))

    def node(self, n: int) -> Node:
        return Node(f"node {n}", "", [], f"http://{HOST}:{FIRST_PORT + n}", TOKEN, f"{HOST}:{IRC_PORT}")

    def run(self, line: str) -> str:
        return subprocess.check_output([self.program, *line.split()], cwd=self.folder, env=self.env, text=True).strip()

    def join(self, n: int) -> None:
        address = f"{HOST}:{FIRST_PORT + n}"
        self.run(f"invite op{n} --from founder.json")
        where = f"--address {address} --listen {address} --api {address}"
        self.run(f"join op{n}.json --config {n}/node.toml {where} --store {SIZES[n]}")
        config = self.folder / f"{n}/node.toml"
        text = config.read_text().replace("[store]\n", f'[store]\nvote_out_after = "15s"\n{BRIEF}')
        text = text.replace("[ledger]\n", '[ledger]\ncheckpoint_interval = "1s"\nallowances = false\n')
        text = text.replace("[api]\n", f'[api]\nnotifications.allowed_networks = ["{HOST}/32"]\n')
        text += f'\n[irc]\nlisten = "{HOST}:{IRC_PORT}"\n' if n == 0 else ""
        config.write_text(text + '\n[impairment]\nlargest_chapter = "32kB"\n')
        if n == ENDING:
            (self.folder / f"{n}/admin.token").write_text(REPLACED_TOKEN)
            self.start(n)
            until(lambda: self.call(n, "health") and self.call(n, "users", token=REPLACED_TOKEN))
            (self.folder / f"{n}/admin.token").write_text(TOKEN)
            self.running[n].send_signal(signal.SIGHUP)
            until(lambda: self.call(n, "users"))
            self.stop(n)
        (self.folder / f"{n}/admin.token").write_text(TOKEN)
        self.start(n)

    def start(self, n: int) -> None:
        command = [str(self.program), "node", "--config", f"{n}/node.toml", "--log=warn"]
        self.running[n] = subprocess.Popen(command, cwd=self.folder, env=self.env)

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

    def confirm(self) -> None:
        """To a node that has been off for long, its files may be a restored backup."""
        until(lambda: all(self.call(n, "health") for n in self.running))
        for n in self.running:
            self.run(f"user confirm --config {n}/node.toml")

    def settle(self, stores: int) -> None:
        until(lambda: all(self.call(n, "health") and self.call(n, "status")["stores"] == stores for n in self.running))


def expire(net: Network) -> dict[str, str]:
    """Lets messages expire, and ends the brief retention a day later. Returns cursors from before that, by topic."""
    cursors = {topic: net.call(0, f"topics/{topic}/messages")["newer"] for topic in ["expired", "unused"]}
    time.sleep(20)
    for _ in range(3):
        net.call(0, "topics/expired/messages", "long ago")
    time.sleep(25)
    everybody = list(net.running)
    net.stop(*everybody)
    net.set_clock(0)
    for n in everybody:
        config = net.folder / f"{n}/node.toml"
        config.write_text(config.read_text().replace(BRIEF, ""))
        net.start(n)
    net.confirm()
    net.settle(len(everybody))
    until(lambda: net.call(0, f"topics/expired/messages?after={cursors['expired']}")["expired"])
    return cursors


def leave_trail(net: Network) -> str:
    """Returns the name of the last message that an IRC client saw."""
    with closing(irc.Irc(net.node(0))) as client:
        client.ask("JOIN #trail", "CHATHISTORY LATEST #trail * 10")
        [seen] = irc.MESSAGE.finditer("".join(client.ask("PRIVMSG #trail :seen")))
        time.sleep(20)
    net.call(0, "topics/trail/messages", "missed")
    return seen[0]


def end_access(net: Network, receiver: people.Receiver) -> dict[str, str]:
    """Uses a sign-up link up, removes a webhook, and revokes a user who has a room."""
    node = net.node(ENDING)
    code = Person(node)("sign_up_link", expires_in="30d")["code"]
    kim, lea = Person.at(node, Person(node)("sign_up", code=code, name="kim")["token"]), Person.new(node, "lea")
    kim("remove_subscription", id=kim("add_webhook", url=f"{receiver.url}/removed")["id"])
    lea("send", room=lea("create", name="Left behind")["room"], text="goodbye")
    device, account = lea("add_device", name="phone")["token"], lea("me")["account"]
    net.run(f"user revoke lea --config {ENDING}/node.toml")
    return {"code": code, "kim": kim.node.token, "lea": lea.node.token, "device": device, "account": account}


def revived(net: Network, ended: dict[str, str]) -> Iterator[str]:
    node = net.node(ENDING)
    for whose, token in [
        ("replaced admin", REPLACED_TOKEN),
        ("revoked user", ended["lea"]),
        ("device", ended["device"]),
    ]:
        if (status := call(Person.at(node, token).node, "/v1/chat/me", b"{}")[0].status) != 401:
            yield f"the token of the {whose} gets {status}"
    if Person(node).attempt("sign_up", code=ended["code"], name="max")[0] // 100 == 2:
        yield "a sign-up link that was used up works again"
    if Person.at(node, ended["kim"])("subscriptions")["subscriptions"]:
        yield "a removed webhook is back"
    [export] = Person(node)("recover", user="lea")["accounts"]
    heir = Person.new(net.node(ENDING + 1), "heir")
    heir("import", account=export)
    if heir("me")["account"] != ended["account"]:
        yield "a revoked user's account cannot be recovered"


def found_community(net: Network) -> dict[str, Any]:
    """Its members are users of two siblings. One was reset, and one send has failed over."""
    (first, second), (here, there) = SIBLINGS, map(net.node, SIBLINGS)
    ida, joe = (Person.new(here, name) for name in ("ida", "joe"))
    net.run(f"sibling secret siblings.secret --url {here.api} --config {first}/node.toml")
    net.run(f"sibling add siblings.secret --url {there.api} --config {second}/node.toml")
    lost, code = joe.node.token, json.loads(net.run(f"user reset joe --json --config {first}/node.toml"))["code"]
    joe = Person.at(there, Person(here)("sign_up", code=code)["token"])
    room = ida("create_community", name="Garden", channels=["seeds"])["room"]
    joe("join", link=ida("link", room=room)["link"])
    ida("add_channel", room=room, name="news", announcements=True)
    ida("set_rules", room=room, entry="approval", max_mentions=5)
    root = ida("send", room=room, channel="seeds", text="which seeds?", key="1")["id"]
    moved = Person.at(there, ida.node.token)(
        "send", room=room, channel="seeds", text="which seeds?", key="1", failovers=1
    )
    assert moved["id"] == root, "the siblings made two messages"
    reply = joe("send", room=room, thread=root, text="beans", via="bridge")["id"]
    until(lambda: reply in str(ida("messages", room=room, channel="seeds")))
    ida("report", room=room, message=reply)
    ida("time_out", room=room, who=joe("me")["account"], duration="28d")
    hook = ida("add_hook", room=room, name="CI", channel="news")["path"]
    net.open(first, hook.removeprefix("/v1/"), '{"text": "Build 7 has passed"}').close()
    time.sleep(6)
    past = {"ida": ida.node.token, "joe": joe.node.token, "lost": lost, "room": room, "root": root, "hook": hook}
    return {**past, "views": [community(net.node(n), past) for n in SIBLINGS]}


def community(node: Node, past: dict[str, Any]) -> dict[str, Any]:
    ida, room = Person.at(node, past["ida"]), past["room"]
    channels = {it: ida("messages", room=room, channel=it)["messages"] for it in ("general", "seeds", "news")}
    return {**ida.view(), "channels": channels, "reports": ida("reports", room=room)}


def community_faults(net: Network, past: dict[str, Any]) -> Iterator[str]:
    room, nodes = past["room"], [net.node(n) for n in SIBLINGS]
    for node, then in zip(nodes, past["views"], strict=True):
        yield from people.changes(
            community(node, past), people.without(then, "resume"), f"the community at {node.name}"
        )
        for whose, due in [("lost", 401), ("joe", 403)]:
            if (status := Person.at(node, past[whose]).attempt("send", room=room, text="no")[0]) != due:
                yield f"a send with the token `{whose}` gets {status} at {node.name}, and not {due}"
    here, there = (Person.at(node, past["ida"]) for node in nodes)
    if there("send", room=room, channel="seeds", text="which seeds?", key="1", failovers=1)["id"] != past["root"]:
        yield "a retry through a sibling is a second message"
    net.open(SIBLINGS[1], past["hook"].removeprefix("/v1/"), '{"text": "Build 8 has passed"}').close()
    until(lambda: "Build 8" in str(here("messages", room=room, channel="news")))


def live(net: Network, receiver: people.Receiver) -> dict[str, Any]:
    net.set_clock(-24 * HOUR)
    net.run(f"found sample --bootstrap {HOST}:{FIRST_PORT}")
    for n in range(len(SIZES)):
        net.join(n)
        if n >= 2:
            net.settle(n + 1)
    old_cursors = expire(net)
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
    last_seen = leave_trail(net)
    ended = end_access(net, receiver)
    past, garden = people.settle(net.node(1), net.node(2), receiver), found_community(net)
    assert net.call(LARGE, "status")["store"]["replica"]["spans"] > len(KEPT), "the large store has one place"
    assert any(net.folder.glob("[0-6]/data/log/*.index")), "no segment was closed"
    net.stop(*KEPT)
    seen = {"user_token": ada, "revoked_token": bob, "topics": topics, "cursors": cursors, "gone": gone}
    assert any(net.folder.glob("0/data/trails/*")) and any(net.folder.glob("[0-6]/data/log/*.expired"))
    seen |= {"old_cursors": old_cursors, "last_seen": last_seen, "people": past, "ended": ended, "community": garden}
    return {**seen, "stopped_at": int(time.time())}


def make(program: Path, kept: Path) -> None:
    kept.mkdir()
    with tempfile.TemporaryDirectory() as scratch, people.Receiver(HOST, RECEIVER_PORT) as receiver:
        net = Network(program.resolve(), Path(scratch))
        try:
            expected = live(net, receiver)
            for n in KEPT:
                net.run(f"mark-stopped --config {n}/node.toml")
                shutil.copytree(net.folder / str(n), kept / str(n))
            for name in ["founder.json", f"op{REVOKED}.json"]:
                shutil.copy(net.folder / name, kept / name)
            # Alone, a node shows just what its folder holds.
            net.start(0)
            until(lambda: call(net.node(0), "/v1/health")[0].status)
            net.run("user confirm --config 0/node.toml")
            peers = net.call(0, "peers")["peers"]
            expected["checkpoints"] = {peer["id"]: peer["checkpoint"] for peer in peers if peer["checkpoint"]}
            (kept / "expected.json").write_text(json.dumps(expected, indent=1) + "\n")
        finally:
            net.stop(*net.running)


def faults(net: Network, receiver: people.Receiver, power_cut: bool) -> Iterator[str]:
    expected = json.loads((net.folder / "expected.json").read_text())
    net.set_clock(expected["stopped_at"] + HOUR - int(time.time()))
    for n in KEPT:
        if power_cut:
            (net.folder / f"{n}/data/stopped").unlink()
        net.start(n)
    net.confirm()
    net.settle(len(KEPT))
    for topic, cursor in expected["old_cursors"].items():
        page = net.call(0, f"topics/{topic}/messages?after={cursor}")
        if page["messages"] or page["expired"] != (topic == "expired"):
            yield f"an old cursor of `{topic}` gets {page}"
    with closing(irc.Irc(net.node(0))) as client:
        said = "\n".join(client.ask(f"CHATHISTORY AFTER #trail {expected['last_seen']} 10"))
    if "missed" not in said or "LATE_MESSAGES" in said:
        yield f"an IRC client that catches up gets {said}"
    if "community" in expected:
        # Its stores have kept messages for only minutes, so confirming a users' log that is an hour old closes its links.
        # tools/check/last_release.py tries those.
        expected["people"]["code"] = None
    yield from people.unchanged(net.node(1), net.node(2), expected["people"])
    yield from people.demand(net.node(1), net.node(2), net.node(3), receiver, expected["people"])
    # The sample of 0.3.0 has none.
    if "ended" in expected:
        yield from revived(net, expected["ended"])
    # Nor has that of 0.4.0.
    if "community" in expected:
        yield from community_faults(net, expected["community"])


def reopen(program: Path, kept: Path) -> None:
    for power_cut in (False, True):
        with tempfile.TemporaryDirectory() as scratch, people.Receiver(HOST, RECEIVER_PORT) as receiver:
            shutil.copytree(kept, scratch, dirs_exist_ok=True)
            # Git keeps no file modes.
            subprocess.run(["chmod", "-R", "go=", scratch], check=True)
            net = Network(program.resolve(), Path(scratch))
            try:
                if found := list(faults(net, receiver, power_cut)):
                    sys.exit("\n".join(found))
            finally:
                net.stop(*net.running)
    print(f"{kept} opens whole")


if __name__ == "__main__":
    for sample in sys.argv[3:]:
        {"make": make, "open": reopen}[sys.argv[1]](Path(sys.argv[2]), Path(sample))
