"""Users, and their calls of rooms over HTTP."""

import http.client
import json
import math
import threading
import time
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

from .api import BROKEN, Answer, Api, Json
from .node import Node
from .steps import assume, within

UNLIMITED = 100_000
"""A user's rate that no case reaches."""


@dataclass(frozen=True)
class Pace:
    """How long a try may take, the pause before the next, and when the last is made."""

    timeout: float
    pause: float
    seconds: float = math.inf
    tries: float = math.inf


BRISK = Pace(20, 0.2, seconds=30)
LEISURELY = Pace(12, 0.5, tries=40)
PATIENT = Pace(12, 1, tries=30)
ONCE = Pace(12, 0, tries=1)


class User(Api):
    """A new user of the node with this `profile`, or the holder of `token`. The first call of rooms opens the account."""

    pace = Pace(12, 0.2, seconds=30)

    def __init__(
        self, node: Node, name: str = "", token: str | None = None, pace: Pace | None = None, **profile: object
    ) -> None:
        if token is None:
            body, deadline = json.dumps({"name": name, **profile}), time.monotonic() + 60
            # The network has not stored the user in time, as when a disk stalls, and so the name is free again.
            while (answer := node.call("POST", "/v1/users", body))[0] == 503 and time.monotonic() < deadline:
                time.sleep(0.5)
            status, made = answer
            assume(status == 201, f"no user {name}: {status} {made}")
            token = made["token"]
        super().__init__(node.api, token, node.irc)
        self.node, self.name, self.pace = node, name, pace or self.pace

    def ask(self, call: str, /, **fields: object) -> Answer:
        """One try."""
        headers = {"Content-Type": "application/json"}
        return self.call("POST", f"/v1/chat/{call}", json.dumps(fields), headers, self.pace.timeout)

    def insist(self, call: str, /, **fields: object) -> Answer:
        """The same, repeated while the node is busy or starting."""
        deadline, tries = time.monotonic() + self.pace.seconds, 1
        while (answer := self.ask(call, **fields))[0] in (0, 429, 503):
            if time.monotonic() >= deadline or tries >= self.pace.tries:
                break
            time.sleep(self.pace.pause)
            tries += 1
        return answer

    def do(self, call: str, /, **fields: object) -> Json:
        """The answer to a call that must succeed."""
        status, answer = self.insist(call, **fields)
        assume(status == 200, f"{self.name}'s {call} got {status} {answer}")
        return answer

    @property
    def account(self) -> str:
        return str(self.do("me")["account"])

    def caught_up(self) -> Json:
        assume(within(30, lambda: not self.do("me")["catching_up"]), f"{self.name} never caught up")
        return self.do("me")

    def invitation(self, room: str) -> str:
        def waiting() -> list[str]:
            return [it["id"] for it in self.do("me")["invitations"] if it["room"] == room]

        assume(within(20, waiting), "the invitation did not come")
        return waiting()[0]

    def accept(self, room: str) -> None:
        self.do("accept", invitation=self.invitation(room))

    def room(self, name: str, *others: "Person", kind: str = "private") -> str:
        """A new room, to which the others are invited and come."""
        room: str = self.do("create", name=name, kind=kind)["room"]
        for other in others:
            self.do("invite", room=room, who=other.id)
            other.accept(room)
        return room

    def messages(self, room: str) -> list[Json]:
        """All of the room by whole pages, oldest first."""
        found: list[Json] = []
        query: Json = {}
        while True:
            page = self.do("messages", room=room, limit=500, **query)
            found[:0] = page["messages"]
            if page["older"] is None:
                return found
            query = {"before": page["older"]}

    def ids(self, room: str) -> set[str]:
        return {it["id"] for it in self.messages(room)}

    def all_texts(self, room: str) -> list[str]:
        return [it["text"] for it in self.messages(room)]

    def texts(self, room: str, **query: object) -> list[str]:
        """Of one page."""
        return [it["text"] for it in self.do("messages", room=room, **query)["messages"]]

    def roles(self, room: str) -> dict[str, str]:
        return {it["account"]: it["role"] for it in self.do("members", room=room)["members"]}

    def counts(self, room: str) -> Json:
        rooms: list[Json] = self.do("me")["rooms"]
        return next(it for it in rooms if it["id"] == room)


class Person(User):
    """A user whose account is opened at once."""

    pace = Pace(20, 0.3, seconds=30)

    def __init__(
        self, node: Node, name: str = "", token: str | None = None, pace: Pace | None = None, **profile: object
    ) -> None:
        super().__init__(node, name, token, pace, **profile)
        self.id = self.account


class Bot(User):
    """A user who calls as fast as the node answers, in few bytes, on a connection for each thread."""

    pace = Pace(15, 0.05, seconds=40)

    def __init__(self, node: Node, name: str, token: str | None = None, **profile: Any) -> None:
        super().__init__(node, name, token, **profile)
        self.links = threading.local()

    def ask(self, call: str, /, **fields: object) -> Answer:
        link, used = getattr(self.links, "link", None), getattr(self.links, "used", 0)
        if not link or time.monotonic() > used + 60:
            link = http.client.HTTPConnection(urlsplit(self.api).netloc, timeout=self.pace.timeout)
        self.links.used = time.monotonic()
        body = json.dumps(fields, separators=(",", ":"), ensure_ascii=False).encode()
        try:
            link.request("POST", f"/v1/chat/{call}", body, {"Authorization": f"Bearer {self.token}"})
            reply = link.getresponse()
            self.links.link = link
            return reply.status, json.loads(reply.read())
        except (*BROKEN, ValueError):
            self.links.link = None
            return 0, {}


def shared_room(founder: User, *others: User, kind: str = "public") -> str:
    """A new room, which the others join by its link."""
    room: str = founder.do("create", name="garden", kind=kind)["room"]
    link = founder.do("link", room=room)["link"]
    for user in others:
        user.do("join", link=link)
    return room
