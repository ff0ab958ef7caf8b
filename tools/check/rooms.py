"""Loads rooms, files and IRC while nodes fail, and judges the record: `python3 -m tools.check.rooms BINARY [SEED]`."""

import base64
import hashlib
import json
import random
import re
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count
from pathlib import Path
from typing import Any

from . import api, local
from .cases.stage import call, until
from .ending import conclude
from .irc import Irc
from .network import Network
from .people import PATIENCE, Person
from .record import NO_ANSWER
from .room_rules import Post, Reader, RoomRecord, breaches

FAULTS = (local.kill, local.pause, local.partition, local.kill_often)
PIECE = 64_000
LINE = re.compile(r"@\S*msgid=(\w+)\S* \S+ PRIVMSG \S+ :(.*)")
# For streams to come back after the last fault.
SETTLING = 60


class Member(Person):
    def attempt(self, kind: str, /, **fields: object) -> tuple[int, Any]:
        """It also retries while the node is down."""
        deadline = time.time() + PATIENCE
        while (answer := super().attempt(kind, **fields))[0] == NO_ANSWER and time.time() < deadline:
            time.sleep(0.1)
        return answer


def channel(room: str) -> str:
    return f"&x-{room[:8]}"


def lines(said: list[str]) -> list[tuple[str, str]]:
    """The ids and texts of the messages."""
    return [(it[1], it[2]) for line in said if (it := LINE.match(line))]


class Load:
    def __init__(self, rooms: list[str]) -> None:
        self.rooms, self.record, self.numbers = rooms, RoomRecord(), count()
        self.stop_writing, self.stop_reading = threading.Event(), threading.Event()

    def write(self, who: Member, room: str, draw: random.Random) -> None:
        mine: list[str] = []
        while not self.stop_writing.wait(draw.uniform(0, 0.6)):
            text, (act,) = f"m{next(self.numbers)}", draw.choices(["send", "file", "edit", "delete"], [12, 1, 3, 2])
            if act == "edit" and mine:
                who("edit", room=room, message=mine[-1], text=text)
                self.record.posts[mine[-1]].text = text
            elif act == "delete" and mine:
                who("delete", room=room, message=mine[-1])
                self.record.posts[mine.pop()].is_deleted = True
            elif act == "file":
                data = draw.randbytes(draw.choice([1, PIECE, PIECE + 1]))
                parts = [base64.b64encode(data[at : at + PIECE]).decode() for at in range(0, len(data), PIECE)]
                pieces = [who("upload", room=room, size=len(data), data=it)["piece"] for it in parts]
                id = who("send_file", room=room, name="f", pieces=pieces, text=text, key=text)["id"]
                self.record.posts[id] = Post(text, file=hashlib.sha256(data).hexdigest())
            else:
                mine.append(who("send", room=room, text=text, key=text)["id"])
                self.record.posts[mine[-1]] = Post(text)

    def follow(self, who: Member, reader: Reader, cursor: str) -> None:
        while not self.stop_reading.wait(0.1):
            if answer := call(who.node, "/v1/chat/updates", json.dumps({"after": cursor}).encode())[1]:
                cursor = answer["cursor"]
                reader.news += [it["id"] for it in answer["messages"] if not answer["rebuilt"]]
                texts = reader.followed | {it["id"]: it["text"] for it in answer["messages"] + answer["edited"]}
                deleted = {it["id"] for it in answer["deleted"]}
                reader.followed = {id: text for id, text in texts.items() if id not in deleted}

    def talk(self, who: Member, reader: Reader, draw: random.Random) -> None:
        """IRC has no keys, so nothing is said twice. An echo is the acknowledgement."""
        while not self.stop_writing.wait(0.2):
            with suppress(*api.BROKEN), closing(Irc(who.node)) as irc:
                reader.lines.append([])
                while not self.stop_writing.wait(draw.uniform(0, 1)):
                    self.record.unanswered.add(text := f"i{next(self.numbers)}")
                    for id, heard in lines(irc.ask(f"PRIVMSG {channel(draw.choice(self.rooms))} :{text}")):
                        reader.lines[-1].append(id)
                        if heard == text:
                            self.record.unanswered.discard(text)
                            self.record.posts[id] = Post(text)

    def read(self, who: Member, reader: Reader) -> None:
        reader.pages, reader.history = [], []
        for room in self.rooms:
            pages = [who("messages", room=room, limit=500)]
            while older := pages[-1]["older"]:
                pages.append(who("messages", room=room, limit=500, before=older))
            for it in (it for page in pages for it in page["messages"]):
                reader.pages.append((id := it["id"], it["text"]))
                if it["file"] and id not in reader.files:
                    parts = [who("download", room=room, message=id, piece=n) for n in range(it["file"]["pieces"])]
                    data = b"".join(base64.b64decode(part["data"]) for part in parts)
                    reader.files[id] = hashlib.sha256(data).hexdigest()
            with closing(Irc(who.node)) as irc:
                query = f"LATEST {channel(room)} *"
                while page := lines([it for it in irc.ask(f"CHATHISTORY {query} 100") if "batch=" in it]):
                    reader.history += [id for id, _ in page]
                    query = f"BEFORE {channel(room)} msgid={page[0][0]}"


def check(network: Network) -> list[str]:
    network.start(network.nodes)
    network.await_health(network.nodes)
    homes = {"ada": network.nodes[0], "bob": network.nodes[1], "cy": network.nodes[-1]}
    people = {name: Member(Person.new(node, name).node) for name, node in homes.items()}
    owner, *others = people.values()
    load = Load([owner("create", name=kind, kind=kind)["room"] for kind in ("private", "public")])
    for room in load.rooms:
        for other in others:
            other("join", link=owner("link", room=room)["link"])

    def draw() -> random.Random:
        return random.Random(network.random.random())

    def is_sound() -> bool:
        for name, who in people.items():
            load.read(who, load.record.readers[name])
        return not any(breaches(load.record))

    with ThreadPoolExecutor(len(people) * (len(load.rooms) + 2)) as pool:
        try:
            writers = []
            for name, who in people.items():
                pool.submit(load.follow, who, load.record.readers.setdefault(name, Reader()), who("me")["cursor"])
            for name, who in people.items():
                writers.append(pool.submit(load.talk, who, load.record.readers[name], draw()))
                writers += [pool.submit(load.write, who, room, draw()) for room in load.rooms]
            for fault in FAULTS:
                network.wait(5, 5)
                print(fault.__name__, flush=True)
                fault(network)
            load.stop_writing.set()
            for writer in writers:
                writer.result()
            network.await_health(network.nodes)
            until(SETTLING, is_sound)
        finally:
            load.stop_writing.set()
            load.stop_reading.set()
    posts = load.record.posts.values()
    counts = {
        "files": sum(it.file is not None for it in posts),
        "deletions": sum(it.is_deleted for it in posts),
        "messages from IRC": sum(it.text.startswith("i") for it in posts),
    }
    print(f"{len(posts)} acknowledged messages: {counts}")
    return [*breaches(load.record), *(f"the load had no {kind}" for kind, number in counts.items() if not number)]


def main(binary: str, seed: str = "1") -> int:
    out = Path(tempfile.mkdtemp(prefix="rooms-"))
    network = Network(Path(binary).resolve(), out / "net", int(seed), ["store"] * 5 + ["relay"] * 2, None)
    try:
        faults = check(network)
    finally:
        network.stop()
    return conclude(faults, out)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
