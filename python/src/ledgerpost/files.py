"""Sends and fetches the files of rooms, a few pieces at a time."""

import secrets
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from ._calls import Calls
from ._retries import Effect
from .errors import NotFound
from .rooms import Rooms
from .types import RoomMessage

T = TypeVar("T")

PIECE = 64_000
PIECES_AT_ONCE = 8
# Another goes along only once a piece has taken less than so many seconds, which spares a slow line.
QUICK = 0.5
# A piece is retried for at least this long, since its failure wastes all those before it.
LEAST_PATIENCE = 60.0


def send_file(
    rooms: Rooms,
    room: str,
    data: bytes,
    *,
    name: str,
    text: str | None = None,
    preview: bytes | None = None,
    channel: str | None = None,
    thread: str | None = None,
    via: str | None = None,
    on_progress: Callable[[int], object] | None = None,
) -> RoomMessage:
    """Sends up to 25 MB. `preview` is a JPEG of at most 64,000 bytes, and `on_progress` hears how many are stored.

    Each call stores new pieces, so calling it again after `Unconfirmed` can show the file twice.
    """
    calls = _patient(rooms)

    def upload(part: bytes, offset: int) -> str:
        place = {"room": room, "name": name, "size": len(data), "offset": offset}
        return calls.pick("piece", str, "upload", Effect.NONE, **place, data=part)

    # It goes first, so that the node sees whether the file fits in the quota beside it.
    stored_preview = upload(preview, 0) if preview else None
    pieces: list[str] = []
    for piece in _in_order(lambda start: upload(data[start : start + PIECE], start), range(0, len(data), PIECE)):
        pieces.append(piece)
        if on_progress:
            on_progress(min(len(pieces) * PIECE, len(data)))
    file = {"name": name, "pieces": pieces, "preview": stored_preview}
    post = {"room": room, "text": text, "channel": channel, "thread": thread, "via": via}
    return calls.ask(RoomMessage, "send_file", Effect.PORTABLE, key=secrets.token_hex(16), **post, **file)


def fetch_file(rooms: Rooms, message: RoomMessage, *, on_progress: Callable[[int], object] | None = None) -> bytes:
    """`on_progress` hears how many bytes have come."""
    if not message.file:
        raise NotFound("that message has no file")
    calls = _patient(rooms)

    def download(piece: int) -> bytes:
        return calls.pick("data", bytes, "download", Effect.NONE, room=message.room, message=message.id, piece=piece)

    data = bytearray()
    for part in _in_order(download, range(message.file.pieces)):
        data += part
        if on_progress:
            on_progress(len(data))
    return bytes(data)


def fetch_preview(rooms: Rooms, message: RoomMessage) -> bytes:
    """What the sender gave as a JPEG. Nobody has checked that it is one."""
    return _patient(rooms).pick("data", bytes, "preview", Effect.NONE, room=message.room, message=message.id)


def _patient(rooms: Rooms) -> Calls:
    return Calls(rooms._calls.route, max(rooms._calls.patience, LEAST_PATIENCE))


def _in_order(work: Callable[[int], T], items: range) -> Iterator[T]:
    def timed(item: int) -> tuple[T, float]:
        start = time.monotonic()
        return work(item), time.monotonic() - start

    waiting, width = deque(items), 1
    running: deque[Future[tuple[T, float]]] = deque()
    threads = ThreadPoolExecutor(PIECES_AT_ONCE)
    try:
        while waiting or running:
            while waiting and len(running) < width:
                running.append(threads.submit(timed, waiting.popleft()))
            result, took = running.popleft().result()
            width = min(width + 1, PIECES_AT_ONCE) if took < QUICK else max(width - 1, 1)
            yield result
    finally:
        threads.shutdown(wait=False)
