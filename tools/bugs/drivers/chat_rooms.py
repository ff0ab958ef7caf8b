"""People who use rooms through a node's HTTP API."""

import json
import sys
import time
from pathlib import Path

from harness import Node, need, within

CONTROL = "--control" in sys.argv


class Person:
    def __init__(self, node, name=None, token=None):
        """A new user of the node, with no limit on their rate that matters here."""
        if token is None:
            status, made = node.call("POST", "/v1/users", json.dumps({"name": name, "rate": 100_000}))
            need(status == 201, f"set-up: no user: {status} {made}")
            token = made["token"]
        self.node, self.link = node, Node({"api": node.api, "token": token})
        self.id = self.do("me")["account"]

    def ask(self, call, **fields):
        """(status, JSON) of one try."""
        return self.link.call(
            "POST", f"/v1/chat/{call}", json.dumps(fields), {"Content-Type": "application/json"}, timeout=20
        )

    def do(self, call, **fields):
        """The answer to a call that must work. It is repeated for 30 s while the node is busy or starting."""
        deadline = time.monotonic() + 30
        while True:
            status, answer = self.ask(call, **fields)
            if status == 200:
                return answer
            need(status in (0, 429, 503) and time.monotonic() < deadline, f"set-up: {call} got {status} {answer}")
            time.sleep(0.3)

    def history(self, room):
        """All of the room's whole pages, oldest first."""
        messages, query = [], {}
        while True:
            page = self.do("messages", room=room, limit=500, **query)
            messages = page["messages"] + messages
            if page["older"] is None:
                return messages
            query = {"before": page["older"]}

    def texts(self, room):
        return [message["text"] for message in self.history(room)]

    def roles(self, room):
        return {it["account"]: it["role"] for it in self.do("members", room=room)["members"]}

    def accept(self, room):
        find = lambda: [it["id"] for it in self.do("me")["invitations"] if it["room"] == room]
        need(within(20, find), "set-up: the invitation did not come")
        self.do("accept", invitation=find()[0])


def restart(node, between=lambda: None):
    node.kill()
    between()
    node.start()
    need(within(30, node.ready), "set-up: the node did not come back")


def remove_rooms_db(node):
    for path in Path(node.data).glob("rooms.db*"):
        path.unlink()
