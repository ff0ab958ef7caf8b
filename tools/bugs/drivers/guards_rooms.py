"""Users of rooms over HTTP, and exports of accounts as a user could write them."""

import base64
import http.client
import json
import os
import struct
import sys
import threading
import time
from urllib.parse import urlsplit

from harness import need
from talk import add_user, counted, number

CONTROL = "--control" in sys.argv


class Person:
    """A new plain user, with the default rate and quota unless `profile` says otherwise."""

    def __init__(self, node, name, token=None, **profile):
        self.name, self.links = name, threading.local()
        self.node = type(node)({**node.__dict__, "token": token}) if token else add_user(node, name, **profile)

    def ask(self, call, **fields):
        """(status, JSON). Status 0 is no answer."""
        link, used = getattr(self.links, "link", None), getattr(self.links, "used", 0)
        if not link or time.monotonic() > used + 60:
            link = http.client.HTTPConnection(urlsplit(self.node.api).netloc, timeout=15)
        self.links.used = time.monotonic()
        try:
            link.request(
                "POST",
                f"/v1/chat/{call}",
                json.dumps(fields, separators=(",", ":"), ensure_ascii=False).encode(),
                {"Authorization": f"Bearer {self.node.token}"},
            )
            reply = link.getresponse()
            self.links.link = link
            return reply.status, json.loads(reply.read())
        except (OSError, http.client.HTTPException, ValueError):
            self.links.link = None
            return 0, {}

    def do(self, call, **fields):
        """Tries again after a refusal that may pass."""
        deadline = time.monotonic() + 40
        while (answer := self.ask(call, **fields))[0] in (0, 429, 503) and time.monotonic() < deadline:
            time.sleep(0.05)
        need(answer[0] == 200, f"set-up: {self.name}'s {call} got {answer}")
        return answer[1]

    @property
    def account(self):
        return self.do("me")["account"]

    def texts(self, room):
        return [it["text"] for it in self.do("messages", room=room)["messages"]]


IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
MIXES = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]


def compress(chain, block, counter, flags):
    words = struct.unpack("<16I", block.ljust(64, b"\0"))
    v = list(chain) + IV[:4] + [counter, 0, len(block), flags]
    for _ in range(7):
        for n, (a, b, c, d) in enumerate(MIXES):
            for word, first, second in ((words[2 * n], 16, 12), (words[2 * n + 1], 8, 7)):
                for x, y, z, extra, turn in ((a, b, d, word, first), (c, d, b, 0, second)):
                    v[x] = (v[x] + v[y] + extra) & 0xFFFFFFFF
                    v[z] ^= v[x]
                    v[z] = (v[z] >> turn | v[z] << 32 - turn) & 0xFFFFFFFF
        words = [words[n] for n in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return [v[n] ^ v[n + 8] for n in range(8)]


def blake3(data, key=IV, flags=0, chunk=0, root=8):
    if len(data) > 1024:
        left = 1 << ((len(data) - 1) // 1024).bit_length() - 1
        halves = blake3(data[: left * 1024], key, flags, chunk, 0) + blake3(
            data[left * 1024 :], key, flags, chunk + left, 0
        )
        return struct.pack("<8I", *compress(key, halves, 0, flags | 4 | root))
    chain, starts = key, range(0, max(len(data), 1), 64)
    for start in starts:
        chain = compress(
            chain, data[start : start + 64], chunk, flags | (start == 0) | (2 | root) * (start == starts[-1])
        )
    return struct.pack("<8I", *chain)


def derive(purpose, data):
    return blake3(data, struct.unpack("<8I", blake3(purpose.encode(), flags=32)), 64)


def from_text(text):
    """What a link, a receipt or an export holds."""
    raw = base64.urlsafe_b64decode(text.split(".")[1] + "==")
    need(blake3(raw[:-4])[:4] == raw[-4:], "set-up: the text has another form")
    return raw[:-4]


def to_text(prefix, body):
    return f"{prefix}." + base64.urlsafe_b64encode(body + blake3(body)[:4]).decode().rstrip("=")


def room_id(address):
    return derive("ledgerpost 3 room id", address)[:16]


def export(person, seed, rooms, removals=0):
    """An export for the person's network, with this key, in the rooms that have these addresses."""
    joined = [
        room_id(it) + it + counted(b"x") + number(1) + number(removals) + os.urandom(16 * removals) for it in rooms
    ]
    network = from_text(person.do("export")["account"])[:32]
    return to_text(
        "account1", network + seed + counted(person.name.encode()) + number(len(rooms)) + b"".join(joined) + bytes(4)
    )
