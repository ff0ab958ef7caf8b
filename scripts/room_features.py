#!/usr/bin/env python3
"""Times each feature of a small and a large community through HTTP, the WebSocket, IRC and the command line.

It needs `websockets`, and the folder of a running `ledgerpost cluster up --set ledger.allowances=false`.
It prints the median and the worst of five tries, in milliseconds, and checks the size of each answer.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from websockets.sync.client import connect

Json = dict[str, Any]
TRIES = 5
CHANNELS = [f"c{number}" for number in range(20)]
WORDS = [f"w{number}x" for number in range(20_000)]
WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, len(WORDS) + 1)))


class Person:
    def __init__(self, node: Json, program: str, name: str) -> None:
        self.node, self.program, self.name, self.token = node, program, name, node["token"]
        self.connection = http.client.HTTPConnection(node["api"].removeprefix("http://"))
        self.token = self.post("/v1/users", {"name": name, "rate": 100_000})["token"]

    def post(self, path: str, body: Json) -> Json:
        self.connection.request("POST", path, json.dumps(body).encode(), {"Authorization": f"Bearer {self.token}"})
        response = self.connection.getresponse()
        answer: Json = json.load(response)
        assert response.status < 300, (path, answer)
        return answer

    def call(self, call: str, /, **fields: Any) -> Json:
        return self.post(f"/v1/chat/{call}", fields)

    def open_socket(self, stack: ExitStack) -> Callable[[list[Json]], list[Json]]:
        """The result makes up to 64 calls at once."""
        url, headers = self.node["api"].replace("http", "ws") + "/v1/chat", {"Authorization": f"Bearer {self.token}"}
        link = stack.enter_context(connect(url, additional_headers=headers, max_size=None, proxy=None))

        def ask(calls: list[Json]) -> list[Json]:
            for tag, call in enumerate(calls, 1):
                link.send(json.dumps(call | {"tag": tag}))
            answers: list[Json] = []
            while len(answers) < len(calls):
                frame = json.loads(link.recv())
                assert frame["type"] != "error", frame
                answers += [frame] if frame["type"] == "answer" else []
            return answers

        return ask

    def open_irc(self, stack: ExitStack) -> Callable[[str], list[bytes]]:
        """The result gives the lines that answer a command."""
        host, port = self.node["irc"].split(":")
        link = stack.enter_context(socket.create_connection((host, int(port))))
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        lines = stack.enter_context(link.makefile("rb"))

        def ask(command: str) -> list[bytes]:
            link.sendall(f"{command}\r\nPING end\r\n".encode())
            return list(itertools.takewhile(lambda line: b"PONG " not in line, lines))

        capabilities = "batch server-time message-tags echo-message draft/chathistory"
        ask(f"CAP REQ :{capabilities}\r\nPASS {self.token}\r\nNICK {self.name}\r\nUSER a 0 * a\r\nCAP END\r\nLIST")
        return ask

    def run(self, *arguments: str) -> str:
        command = [self.program, "room", "--api", self.node["api"], "--json", *arguments]
        return subprocess.check_output(command, env=os.environ | {"LEDGERPOST_TOKEN": self.token}, text=True)


def sentence() -> str:
    return " ".join(random.choices(WORDS, cum_weights=WEIGHTS, k=int(random.lognormvariate(2.5, 0.9)) % 300 + 1))


def timed(work: Callable[[], object], is_right: Callable[[Any], object] = bool, tries: int = TRIES) -> str:
    times = []
    for _ in range(tries):
        start = time.perf_counter()
        result = work()
        times.append((time.perf_counter() - start) * 1000)
        assert is_right(result), result
    return f"{statistics.median(times):.1f}; {max(times):.0f}"


def row(name: str, *cells: str) -> None:
    print("|", " | ".join([name, *cells]), "|", flush=True)


def measure(node: Json, program: str, members: int, messages: int, stack: ExitStack) -> None:
    print(
        f"\n| {members} members, {messages} messages | HTTP | WebSocket | command line | IRC |\n|---|---|---|---|---|"
    )
    names = (f"u{random.getrandbits(40):x}" for _ in itertools.count())
    owner, reader = Person(node, program, next(names)), Person(node, program, next(names))
    room = owner.call("create_community", name="garden", channels=CHANNELS)["room"]
    link = owner.call("link", room=room)["link"]
    reader.call("join", link=link)
    root = owner.call("send", room=room, text="the thread")["id"]
    crowd = []
    for number in range(members):
        person = Person(node, program, next(names))
        join = timed(partial(person.call, "join", link=link), tries=1)
        if number % 4 == 0:
            person.call("react", room=room, message=root, emoji=random.choice(["heart", "+1"]))
        person.connection.close()
        crowd.append(person)
    row("the last join", join)
    speakers = [person.open_socket(stack) for person in crowd[:20]]

    def message() -> Json:
        text = sentence() + (f" @{reader.name}" if random.random() < 0.05 else "")
        place = {"thread": root} if random.random() < 0.05 else {"channel": CHANNELS[int(20 * random.random() ** 3)]}
        return {"type": "send", "room": room, "text": text} | place

    start = time.perf_counter()
    for _ in range(messages // 50):
        last = random.choice(speakers)([message() for _ in range(50)])[0]["id"]
    row("50 sends at once", "", f"{(time.perf_counter() - start) * 1000 / (messages // 50):.1f}")
    reader.connection.close()
    owner.connection.close()
    row("the first counts", timed(lambda: reader.call("me"), lambda it: it["rooms"][0]["mentions"], tries=1))
    row("log in", "", "", "", timed(lambda: reader.open_irc(stack)))
    ask, irc, channel = reader.open_socket(stack), reader.open_irc(stack), f"&garden/c0-{room[:8]}"

    def compare(name: str, call: str, field: str, words: list[str], line: str = "", /, **fields: Any) -> None:
        """The answer's `field` must not be empty."""
        row(
            name,
            timed(lambda: reader.call(call, **fields)[field]),
            timed(lambda: ask([{"type": call} | fields])[0][field]),
            timed(lambda: reader.run(call.replace("_", "-"), *words)),
            timed(lambda: irc(line)) if line else "",
        )

    def page(name: str, line: str = "", /, **fields: str) -> None:
        words = [room, *(f"--{key}={value}" for key, value in fields.items())]
        compare(name, "messages", "messages", words, line, room=room, **fields)

    def search(name: str, text: str) -> None:
        compare(name, "search", "messages", [text], f"PRIVMSG RoomServ :search {text}", text=text)

    compare("counts", "me", "rooms", [])
    compare("send", "send", "id", [room, "hi"], f"PRIVMSG {channel} :hi", room=room, text="hi")
    compare("react", "react", "id", [room, root, "heart"], room=room, message=root, emoji="heart")
    page("a page")
    page("of a channel", f"CHATHISTORY LATEST {channel} * 50", channel="c0")
    page("of a thread", thread=root)
    page("around the message with most reactions", around=root)
    compare("members", "members", "members", [room], f"NAMES {channel}", room=room)
    compare("find one", "members", "members", [room, "--text", owner.name], room=room, text=owner.name)
    search("search a word", WORDS[0])
    search("a prefix", "w10")
    compare("mentions", "search", "messages", ["--mentions"], mentions=True)
    compare("all from the start", "updates", "messages", ["--after", "0"], after=0)
    compare("mark as read", "mark_read", "read", [room, last], room=room, message=last)
    compare("export the account", "export", "account", [])
    export = timed(lambda: reader.run("export", "--room", room), lambda it: it.count("\n") > messages, tries=1)
    row("export the room", "", "", export)
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    (file := folder / "file").write_bytes(random.randbytes(min(messages * 500, 25_000_000)))
    sent: Json = {}
    upload = timed(lambda: sent.update(json.loads(reader.run("upload", room, str(file)))), lambda _: sent, tries=1)
    row(f"upload {file.stat().st_size / 1e6} MB", "", "", upload)
    download = partial(reader.run, "download", room, sent["id"], str(copy := folder / "copy"))
    row("download it", "", "", timed(download, lambda _: copy.read_bytes() == file.read_bytes(), tries=1))
    owner.connection.close()
    row("delete", timed(lambda: owner.call("delete", room=room, message=last), lambda it: it == {}, tries=1))
    spammer = crowd[0].call("me")["account"]
    row("ban a speaker", timed(lambda: owner.call("ban", room=room, who=[spammer]), lambda it: it == {}, tries=1))
    row("a page after that", timed(lambda: reader.call("messages", room=room)["messages"]))
    row("leave", timed(lambda: crowd[-1].call("leave", room=room), lambda it: it == {}, tries=1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", default="ledgerpost")
    parser.add_argument("--members", type=int, default=2000, help="of the large one")
    parser.add_argument("--messages", type=int, default=50_000)
    arguments = parser.parse_args()
    node = json.loads((arguments.folder / "cluster.json").read_text())["nodes"][-1]
    for members, messages in [(5, 300), (arguments.members, arguments.messages)]:
        with ExitStack() as stack:
            measure(node, arguments.program, members, messages, stack)


if __name__ == "__main__":
    main()
