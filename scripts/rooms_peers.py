#!/usr/bin/env python3
"""Plays the messages of `workloads/rooms.toml` on Synapse or Prosody, which must be on the PATH.

There are no reactions, replies or read marks, and no second server. Every delivery is checked.
"""

import argparse
import asyncio
import itertools
import json
import os
import random
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

Hear = Callable[[str], None]
TEXT = re.compile(rb"<body>([^<]*)</body>")


class Prosody:
    """Each user has a connection. The archive is its default store: files, which it does not sync."""

    def __init__(self, folder: Path, port: int) -> None:
        (folder / "config.lua").write_text(f"""
            run_as_root = true; data_path = "{folder}"; certificates = "{folder}"; log = {{ error = "*console" }}
            interfaces = {{ "127.0.0.1" }}; c2s_ports = {{ {port} }}; c2s_require_encryption = false
            modules_enabled = {{ "saslauth" }}; modules_disabled = {{ "s2s", "s2s_auth_certs" }}
            VirtualHost "localhost"; authentication = "anonymous"
            Component "rooms.localhost" "muc"; modules_enabled = {{ "muc_mam" }}; muc_log_all_rooms = true
            muc_room_locking = false; muc_room_cache_size = 100000; muc_room_default_persistent = true""")
        self.command = ["prosody", "-F", "--config", str(folder / "config.lua")]
        self.port = port
        self.users: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def add_user(self) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        start = "<stream:stream to='localhost' version='1.0' xmlns='jabber:client' "
        start += "xmlns:stream='http://etherx.jabber.org/streams'>"
        for words, end in [
            (start, "</stream:features>"),
            ("<auth xmlns='urn:ietf:params:xml:ns:xmpp-sasl' mechanism='ANONYMOUS'/>", "<success"),
            (start, "</stream:features>"),
            ("<iq type='set' id='b'><bind xmlns='urn:ietf:params:xml:ns:xmpp-bind'/></iq>", "</iq>"),
        ]:
            writer.write(words.encode())
            await reader.readuntil(end.encode())
        self.users.append((reader, writer))

    async def add_room(self, number: int, members: list[int]) -> str:
        for user in members:
            reader, writer = self.users[user]
            join = "<x xmlns='http://jabber.org/protocol/muc'/>"
            writer.write(f"<presence to='r{number}@rooms.localhost/u{user}'>{join}</presence>".encode())
            await reader.readuntil(b"<subject")
        return f"r{number}@rooms.localhost"

    async def listen(self, user: int, hear: Hear) -> None:
        while True:
            for text in TEXT.findall(await self.users[user][0].readuntil(b"</message>")):
                hear(text.decode())

    async def send(self, user: int, room: str, text: str) -> None:
        self.users[user][1].write(f"<message to='{room}' type='groupchat'><body>{text}</body></message>".encode())


class Synapse:
    """One process on SQLite, which syncs each commit. Users poll `/sync`."""

    def __init__(self, folder: Path, port: int) -> None:
        config, lifted = str(folder / "server.yaml"), {"per_second": 100_000, "burst_count": 100_000}
        self.command = ["synapse_homeserver", "-c", config]
        first = ["--generate-config", "--server-name=localhost", "--report-stats=no"]
        subprocess.run(self.command + first, cwd=folder, check=True, capture_output=True)
        resources = [{"names": ["client"]}]
        settings = {
            "listeners": [{"port": port, "type": "http", "bind_addresses": ["127.0.0.1"], "resources": resources}],
            "enable_registration": True,
            "enable_registration_without_verification": True,
            "bcrypt_rounds": 4,
            "trusted_key_servers": [],
            "federation_domain_whitelist": [],
            "presence": {"enabled": False},
            **dict.fromkeys(["rc_message", "rc_registration", "rc_joins_per_room", "rc_room_creation"], lifted),
            "rc_joins": {"local": lifted},
            "log_config": None,
        }
        (folder / "more.yaml").write_text(json.dumps(settings))
        self.command += ["-c", str(folder / "more.yaml")]
        self.port = port
        self.tokens: list[str] = []

    async def call(self, token: str, method: str, path: str, body: object = None) -> Any:
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        text, login = json.dumps(body or {}), f"Authorization: Bearer {token}\r\n" if token else ""
        head = f"{method} /_matrix/client/v3/{path} HTTP/1.0\r\n{login}Content-Length: {len(text)}"
        writer.write(f"{head}\r\n\r\n{text}".encode())
        answer = await reader.read()
        writer.close()
        assert answer.split()[1] == b"200", answer
        return json.loads(answer.split(b"\r\n\r\n", 1)[1])

    async def add_user(self) -> None:
        user = {"username": f"u{len(self.tokens)}", "password": "x", "auth": {"type": "m.login.dummy"}}
        self.tokens.append((await self.call("", "POST", "register", user))["access_token"])

    async def add_room(self, number: int, members: list[int]) -> str:
        made = await self.call(self.tokens[members[0]], "POST", "createRoom", {"preset": "public_chat"})
        for user in members[1:]:
            await self.call(self.tokens[user], "POST", f"join/{made['room_id']}")
        return str(made["room_id"])

    async def listen(self, user: int, hear: Hear) -> None:
        path = 'sync?timeout=30000&filter={"room":{"timeline":{"limit":100}}}'
        answer = await self.call(self.tokens[user], "GET", path)
        while True:
            answer = await self.call(self.tokens[user], "GET", f"{path}&since={answer['next_batch']}")
            for room in answer.get("rooms", {}).get("join", {}).values():
                for event in room["timeline"]["events"]:
                    hear(event["content"]["body"])

    async def send(self, user: int, room: str, text: str) -> None:
        path = f"rooms/{room}/send/m.room.message/{text.split()[0]}"
        await self.call(self.tokens[user], "PUT", path, {"msgtype": "m.text", "body": text})


def zipf(count: int, picks: int) -> list[int]:
    return random.choices(range(count), [1 / (rank + 1) for rank in range(count)], k=picks)


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


async def play(server: Prosody | Synapse, pid: int, args: argparse.Namespace) -> None:
    for _ in range(args.users):
        await server.add_user()
    orders = [random.sample(range(args.users), args.users) for _ in range(args.rooms_a_user)]
    members = [it[at : at + args.members] for it in orders for at in range(0, args.users, args.members)]
    rooms = [await server.add_room(*it) for it in enumerate(members)]
    awaited: dict[tuple[int, str], float] = {}
    delays: list[float] = []

    def ear(user: int) -> Hear:
        return lambda text: delays.append(time.monotonic() - awaited.pop((user, text)))

    count, numbers = int(args.rate * 8), itertools.count()
    async with asyncio.TaskGroup() as tasks:
        listeners = [tasks.create_task(server.listen(it, ear(it))) for it in range(args.users)]
        await asyncio.sleep(8)
        for _ in range(3):
            words = iter(zipf(50_000, 20 * count))
            acts = list(zip(zipf(len(rooms), count), zipf(args.members, count), strict=True))
            before, due = cpu_seconds(pid), time.monotonic()
            for room, speaker in acts:
                text = " ".join([str(next(numbers)), *(f"wo{it}" for it in itertools.islice(words, 20))])
                due += random.expovariate(args.rate)
                await asyncio.sleep(due - time.monotonic())
                awaited.update({(user, text): due for user in members[room]})
                tasks.create_task(server.send(members[room][speaker], rooms[room], text))
            while awaited:
                assert time.monotonic() < due + 60, f"{len(awaited)} deliveries have not come"
                await asyncio.sleep(0.05)
            p99, each = sorted(delays)[len(delays) * 99 // 100], (cpu_seconds(pid) - before) / count
            print(f"{each * 1e6:.0f} µs of CPU a message; delivery p99 {p99 * 1e3:.0f} ms", flush=True)
            delays.clear()
        for listener in listeners:
            listener.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server", choices=["prosody", "synapse"])
    for name, default in [("users", 3000), ("rooms-a-user", 20), ("members", 10), ("rate", 100)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    with tempfile.TemporaryDirectory() as folder, open(Path(folder, "log"), "w") as log:
        server = Prosody(Path(folder), port) if args.server == "prosody" else Synapse(Path(folder), port)
        process = subprocess.Popen(server.command, cwd=folder, stdout=log, stderr=log)
        try:
            while socket.socket().connect_ex(("127.0.0.1", port)):
                assert process.poll() is None, Path(log.name).read_text()
                time.sleep(0.2)
            asyncio.run(play(server, process.pid, args))
        finally:
            process.kill()
            process.wait()


if __name__ == "__main__":
    main()
