"""Lets the irctest suite drive a local cluster. docs/irc.md says how to run it.

Each nick becomes a user, and logs in with its token. With IRCTEST_ROOMS=1 each `#channel` of a test also
stands for a public room, which its first JOIN makes and a PART leaves, and requests for direct messages
are accepted. Nothing else that is sent or received is changed.
"""

# The suite is no dependency of this project.
# mypy: disable-error-code="import-not-found, import-untyped", allow-subclassing-any

import base64
import json
import os
import re
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

from irctest.basecontrollers import BaseServerController
from irctest.client_mock import ClientMock
from irctest.irc_utils import message_parser
from irctest.runner import NotImplementedByController

# Tests reuse nicks and channels, so with pytest-xdist name a cluster's folder for each worker.
FOLDER = os.environ["IRCTEST_CLUSTER"].split(":")[int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])]
NODE = json.loads(Path(FOLDER, "cluster.json").read_text())["nodes"][0]
AS_ROOMS = os.environ.get("IRCTEST_ROOMS") == "1"
CHANNEL = re.compile(r"(?<=[ ,:])#[^ ,\r\n]+")
ROOM = re.compile(r"&\w+-([0-9a-f]{8})")
SEND, PARSE = ClientMock.sendLine, message_parser.parse_message


def call(method: str, path: str, token: str, **fields: object) -> Any:
    body = json.dumps(fields).encode() if method == "POST" else None
    request = urllib.request.Request(NODE["api"] + path, body, {"Authorization": f"Bearer {token}"}, method=method)
    with urllib.request.urlopen(request, timeout=15) as response:
        return json.loads(response.read() or "{}")


class Controller(BaseServerController):
    software_name = "Ledgerpost"
    supported_sasl_mechanisms = frozenset({"PLAIN"})
    supports_sts = False
    # A message reaches others by way of the stores, so their PING is no barrier for it.
    sync_sleep_time = 0.1

    def get_hostname_and_port(self) -> tuple[str, int]:
        host, _, port = NODE["irc"].rpartition(":")
        return host, int(port)

    def run(self, hostname: str, port: int, *, password: str | None, ssl: bool, **options: object) -> None:
        if ssl or options["websocket_port"]:
            raise NotImplementedByController("TLS and WebSockets")
        self.password = password
        self.tokens: dict[str, str] = {}
        self.passwords: dict[str, str | None] = {}
        self.nicks: dict[object, str] = {}
        self.passes: dict[object, str] = {}
        # By the test's name for it: the room's id and its link.
        self.rooms: dict[str, tuple[str, str]] = {}
        ClientMock.sendLine = lambda client, line: SEND(client, self.outgoing(client, line))
        message_parser.parse_message = lambda line: PARSE(self.incoming(line))

    def wait_for_port(self) -> None:
        """The cluster is up already."""

    def wait_for_services(self) -> None:
        """There are none."""

    def kill(self) -> None:
        for name in getattr(self, "tokens", ()):
            call("DELETE", f"/v1/users/{name}", NODE["token"])

    def registerUser(self, case: object, username: str, password: str | None = None) -> None:
        self.token(username)
        self.passwords[username] = password

    def token(self, nick: str) -> str | None:
        """None if no user can have that name."""
        if nick not in self.tokens:
            with suppress(urllib.error.HTTPError):
                self.tokens[nick] = call("POST", "/v1/users", NODE["token"], name=nick)["token"]
        return self.tokens.get(nick)

    def chat(self, nick: str, verb: str, **fields: object) -> Any:
        return call("POST", f"/v1/chat/{verb}", self.tokens[nick], **fields)

    def outgoing(self, client: object, line: str | bytes) -> str | bytes:
        if isinstance(line, bytes):
            return line
        verb, first, *_ = [*re.sub(r"^@\S+ ", "", line).split(), "", ""]
        verb, first = verb.upper(), first.removeprefix(":")
        if verb == "PASS":
            self.passes[client] = first
        elif verb == "NICK" and client not in self.nicks and self.passes.get(client) == self.password:
            if token := self.token(first):
                self.nicks[client] = first
                SEND(client, f"PASS {token}")
        elif verb == "AUTHENTICATE":
            with suppress(ValueError):
                role, name, password = base64.b64decode(first).decode().split("\0")
                if self.passwords.get(name) == password:
                    return "AUTHENTICATE " + base64.b64encode(f"{role}\0{name}\0{self.token(name)}".encode()).decode()
        elif AS_ROOMS and client in self.nicks:
            return self.for_rooms(self.nicks[client], verb, first, line)
        return line

    def for_rooms(self, nick: str, verb: str, target: str, line: str) -> str:
        def name(match: re.Match[str]) -> str:
            if verb == "JOIN" and match[0] not in self.rooms:
                made = self.chat(nick, "create", name="room", kind="public")["room"]
                self.rooms[match[0]] = made, self.chat(nick, "link", room=made)["link"]
            room, link = self.rooms.get(match[0], ("", ""))
            return f"&{link}" if verb == "JOIN" else f"&room-{room[:8]}" if room else f"&{match[0]}"

        if verb in ("PRIVMSG", "NOTICE") and target in self.tokens and target != nick:
            self.chat(target, "direct", who=self.chat(nick, "me")["account"])
        if verb == "PART" and target in self.rooms:
            with suppress(urllib.error.HTTPError):
                self.chat(nick, "leave", room=self.rooms[target][0])
                return "PONG left"
        return CHANNEL.sub(name, line)

    def incoming(self, line: str) -> str:
        names = {room[:8]: name for name, (room, _) in self.rooms.items()}
        return ROOM.sub(lambda it: names.get(it[1], it[0]), line).replace("&#", "#")


def get_irctest_controller_class() -> type[Controller]:
    return Controller
