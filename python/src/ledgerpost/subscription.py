"""A topic's live messages, over one stream of server-sent events after another."""

import logging
import re
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import Self

from urllib3 import BaseHTTPResponse

from ._http import Http, decode, refusal, translated_errors
from ._retries import Effect, backoff, retry
from ._route import Route
from ._seen import Seen
from .errors import Disconnected, LedgerpostError, TemporaryError
from .types import Message, Notice

# A node sends a comment this often, in seconds.
HEARTBEAT = 15
READ_SIZE = 1 << 18

#: An event's fields by their names. A comment's name is empty.
Event = dict[bytes, bytes]


class Subscription:
    """An iterator that outlasts any outage with no gap, and drops repeats. It ends once it or its client is closed."""

    def __init__(
        self, route: Route, path: str, after: str | None, patience: float, on_notice: Callable[[Notice], object] | None
    ) -> None:
        self._route, self._path = route, path
        self._cursor = after or ""
        self._on_notice = on_notice or self._log
        self._closed = threading.Event()
        self._reading = threading.Lock()
        opened = retry(route, lambda http, _: self._request(http), patience, Effect.NONE)
        self._messages = self._follow(self._take(*opened))

    @property
    def cursor(self) -> str:
        """As `after`, it resumes just after the last message returned, through any node."""
        return self._cursor

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Message:
        with self._reading:
            return next(self._messages)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Any thread may call it, also while another waits for a message."""
        self._closed.set()
        self._shut_down()
        # A thread that is reading closes the connection itself.
        if self._reading.acquire(blocking=False):
            self._response.close()
            self._reading.release()

    def _shut_down(self) -> None:
        """Wakes any thread that is reading."""
        # Each of these says that the connection has ended already.
        with suppress(ValueError, RuntimeError, OSError):
            self._response.shutdown()

    def _request(self, http: Http) -> tuple[Http, BaseHTTPResponse, bytes]:
        """It may be given up while it waits, so it changes nothing. It reads as far as the first cursor."""
        response = http.open(self._path, headers={"Last-Event-ID": self._cursor}, quiet=HEARTBEAT)
        start = b""
        while not re.search(rb"(^|\n)id: .*\n\n", start, re.DOTALL):
            start += _chunk(response)
        return http, response, start

    def _take(self, http: Http, response: BaseHTTPResponse, start: bytes) -> Iterator[Event]:
        self._http, self._response = http, response
        if self._closed.is_set():
            self.close()
        unread = [start]
        events = _events(lambda: unread.pop() if unread else self._route.watch(http, partial(_chunk, response)))
        self._cursor = next(event[b"id"] for event in events if b"id" in event).decode()
        return events

    def _follow(self, events: Iterator[Event] | None) -> Iterator[Message]:
        seen, pauses, trouble = Seen(), backoff(), None
        while not self._closed.is_set():
            try:
                if events is None:
                    http = self._http = self._route.http
                    events = self._take(*self._route.watch(http, partial(self._request, http)))
                    trouble = None
                    self._on_notice(Notice("live"))
                for message in self._read(events):
                    if seen.add(message.id, message.sent_at):
                        pauses = backoff()
                        yield message
            except LedgerpostError as error:
                if self._closed.is_set():
                    return
                if not isinstance(error, TemporaryError):
                    raise
                if trouble != error.code:
                    self._on_notice(Notice("interrupted", error.code, str(error)))
                events, trouble = None, error.code
                if self._route.http is self._http:
                    self._closed.wait(max(next(pauses), error.retry_after))
            finally:
                self._shut_down()
                self._response.close()

    def _read(self, events: Iterator[Event]) -> Iterator[Message]:
        for event in events:
            if self._closed.is_set():
                return
            if event.get(b"event") == b"notice":
                self._on_notice(decode(event[b"data"], Notice))
            elif b"id" in event:
                message = decode(event[b"data"], Message) if b"data" in event else None
                self._cursor = event[b"id"].decode()
                if message:
                    yield message
            elif error := refusal(event.get(b"", b"")):
                raise error

    def _log(self, notice: Notice) -> None:
        # A private topic's name is its secret, so the log does not get it.
        level = logging.INFO if notice.notice == "live" else logging.WARNING
        logging.getLogger("ledgerpost").log(level, "a subscription says %s", notice)


def _chunk(response: BaseHTTPResponse) -> bytes:
    with translated_errors():
        chunk = response.read1(READ_SIZE)
    if not chunk:
        raise Disconnected("the node ended the stream")
    return chunk


def _events(read: Callable[[], bytes]) -> Iterator[Event]:
    """Gives only whole events, so that a cursor never passes a message which was cut off."""
    rest = b""
    while True:
        *events, rest = (rest + read()).split(b"\n\n")
        for event in events:
            yield dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
