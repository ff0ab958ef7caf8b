"""A subscriber in each of the node's protocols. It keeps what it hears, as text."""

import json
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Self

from .. import api
from ..irc import Irc
from ..record import Node
from ..websocket import WebSocket

PROTOCOLS = ("events", "websocket", "irc")


class Listener:
    def __init__(self, node: Node, topic: str, protocol: str, after: str = "") -> None:
        self.protocol = protocol
        self.heard: list[tuple[float, bool, str]] = []
        """When, whether it was a message, and the text."""
        deadline = time.time() + api.TIMEOUT
        if protocol == "events":
            stream = api.Connection(node)
            stream.http.connect()
            self.socket: socket.socket = stream.http.sock
            path = api.topic_path(topic, "events")
            answer, response = stream.call(path, headers={"Last-Event-ID": after} if after else {})
            if not response:
                raise RuntimeError(f"a subscription was refused: {answer.reason}")
            items = (("data" in event, json.dumps(event)) for event in api.events(response))
        elif protocol == "websocket":
            websocket = WebSocket(node)
            self.socket = websocket.socket
            websocket.queue({"type": "subscribe", "tag": 1, "topic": topic})
            while not any('"subscribed"' in text for _, text in self.answers(websocket)):
                if time.time() > deadline:
                    raise RuntimeError("a subscription was not confirmed")
            items = (it for _ in iter(int, 1) for it in self.answers(websocket))
        else:
            irc = Irc(node)
            irc.ask(f"JOIN #{topic}")
            self.socket = irc.socket
            self.socket.settimeout(None)
            items = (("msgid=" in line, line) for line in irc.lines if "msgid=" in line or " PRIVMSG " not in line)
        threading.Thread(target=self.listen, args=(items,), daemon=True).start()

    @staticmethod
    def answers(websocket: WebSocket) -> list[tuple[bool, str]]:
        return [(answer["type"] == "event", json.dumps(answer)) for answer in websocket.receive(1)]

    def listen(self, items: Iterator[tuple[bool, str]]) -> None:
        with suppress(*api.BROKEN):
            for is_message, text in items:
                self.heard.append((time.time(), is_message, text))

    def deliveries(self) -> list[float]:
        return [at for at, is_message, _ in self.heard if is_message]

    def first(self, word: str) -> float | None:
        """When something other than a message first had this word."""
        return next((at for at, is_message, text in self.heard if not is_message and word in text.lower()), None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
