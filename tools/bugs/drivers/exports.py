"""Exports of accounts, as a user could write them."""

import base64
import os
from collections.abc import Sequence

from .blake3 import blake3, derive_key
from .people import User
from .postcard import blob, num
from .steps import assume


def from_text(text: str) -> bytes:
    """What a link, a receipt or an export holds."""
    raw = base64.urlsafe_b64decode(text.split(".")[1] + "==")
    assume(blake3(raw[:-4])[:4] == raw[-4:], "the text has another form")
    return raw[:-4]


def to_text(prefix: str, body: bytes) -> str:
    return f"{prefix}." + base64.urlsafe_b64encode(body + blake3(body)[:4]).decode().rstrip("=")


def room_id(address: bytes) -> bytes:
    return derive_key("ledgerpost 3 room id", address)[:16]


def export(person: User, seed: bytes, rooms: Sequence[bytes], removals: int = 0) -> str:
    """An export for the person's network, with this key, in the rooms that have these addresses."""
    joined = [room_id(it) + it + blob(b"x") + num(1) + num(removals) + os.urandom(16 * removals) for it in rooms]
    network = from_text(person.do("export")["account"])[:32]
    return to_text(
        "account1", network + seed + blob(person.name.encode()) + num(len(rooms)) + b"".join(joined) + bytes(4)
    )
