"""The WebSocket's binary form, written from the API's page. It translates to and from the objects of the text form."""

import base64
from datetime import UTC, datetime, timedelta
from typing import Any

Json = dict[str, Any]

PROTOCOL = "ledgerpost.v1.binary"
CODES = [
    "invalid",
    "unauthorized",
    "forbidden",
    "not_found",
    "too_large",
    "throttled",
    "over_quota",
    "overloaded",
    "unavailable",
]


def number(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def sized(value: bytes) -> bytes:
    return number(len(value)) + value


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def number(self) -> int:
        value = shift = 0
        while True:
            byte, self.at = self.data[self.at], self.at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    def sized(self) -> bytes:
        size = self.number()
        self.at += size
        return self.data[self.at - size : self.at]

    def text(self) -> str:
        return self.sized().decode()

    def time(self) -> str:
        return (datetime.fromtimestamp(0, UTC) + timedelta(microseconds=self.number())).isoformat()

    def error(self) -> Json:
        return {"error": CODES[self.number()], "message": self.text()}


class Translator:
    """For one connection. The binary form leaves out a message's topic, and sends some fields ahead of their answer."""

    def __init__(self) -> None:
        self.topics: dict[int, str] = {}
        self.pages: dict[int, bool] = {}
        """Those that are awaited, and whether their cursor was said to have expired."""
        self.verified: list[bool] = []

    def encode(self, request: Json) -> bytes:
        tag, topic = request["tag"], sized(request["topic"].encode())
        if request["type"] == "publish":
            stamp = number(request["stamp"]["sent_at"]) + number(request["stamp"]["salt"])
            return number(tag) + b"\0" + topic + b"\1" + stamp + sized(base64.b64decode(request["base64"]))
        self.topics[tag] = request["topic"]
        if request["type"] == "history":
            self.pages[tag] = False
            return number(tag) + b"\1" + topic + b"\0" + number(request["limit"]) + bytes([request["partial"]])
        return number(tag) + b"\2" + topic + (b"\1" + sized(request["after"].encode()) if request["after"] else b"\0")

    def decode(self, data: bytes) -> list[Json]:
        reader, answers = Reader(data), []
        while reader.at < len(data):
            tag = reader.number()
            if answer := self.answer(tag, reader):
                answers.append({"tag": tag, **answer})
        return answers

    def message(self, tag: int, reader: Reader) -> Json:
        head = {"id": reader.sized().hex(), "sent_at": reader.time(), "origin": reader.sized().hex()}
        body = {"sender": reader.text(), "base64": base64.b64encode(reader.sized()).decode()}
        return {**head, **body, "topic": self.topics[tag], "verified": bool(self.verified) and self.verified.pop(0)}

    def answer(self, tag: int, reader: Reader) -> Json | None:
        match reader.number():
            case 0:
                return {"type": "hello", "node": reader.sized().hex(), "user": reader.text(), "now": reader.number()}
            case 1:
                receipt = {"type": "published", "id": reader.sized().hex(), "sent_at": reader.time()}
                return {**receipt, "copies": [reader.sized().hex() for _ in range(reader.number())]}
            case 2:
                page: Json = {"type": "page", "messages": [self.message(tag, reader) for _ in range(reader.number())]}
                page |= {"older": reader.text() if reader.number() else None, "newer": reader.text()}
                del self.topics[tag]
                return {**page, "more": reader.number(), "complete": reader.number(), "expired": self.pages.pop(tag)}
            case 3:
                return {"type": "subscribed", "cursor": reader.text()}
            case 4:
                return {"type": "event", "message": self.message(tag, reader), "cursor": reader.text()}
            case 5:
                return {"type": "error", **reader.error()}
            case 6:
                notice = ("interrupted", "live", "expired")[reader.number()]
                if tag not in self.pages:
                    return {"type": "notice", "notice": notice, **(reader.error() if notice == "interrupted" else {})}
                self.pages[tag] = True
            case 7:
                self.verified = [bool(reader.number()) for _ in range(reader.number())]
            case kind:
                raise ValueError(f"a node sent an answer of kind {kind}")
        return None
