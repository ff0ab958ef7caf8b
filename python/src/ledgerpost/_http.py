"""Single tries at HTTP requests, whose every failure is a `LedgerpostError`."""

import base64
import os
import re
import ssl
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from enum import IntEnum
from functools import cache
from http.client import BadStatusLine
from typing import TypeVar
from urllib.parse import unquote_to_bytes

import msgspec
import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError, LocationValueError

from .errors import REFUSALS, Disconnected, Invalid, LedgerpostError, TemporaryError, Unauthorized, Unreachable

T = TypeVar("T")

# A node answers every request within 10 s.
TIMEOUT = 12.0
# More threads than this can make calls, but their connections are not kept.
IDLE_CONNECTIONS = 64
RUN = "Ledgerpost-Run"
SIBLINGS = "Ledgerpost-Siblings"
PROBE = "siblings"
TLS_ALERT = "\x15\x03"


class Fitness(IntEnum):
    """What a node's answer says of it, the worst first."""

    #: It is silent or names no siblings, as a proxy, a wiped node and a removed one.
    NONE = 0
    AILING = 1
    #: It knows the siblings' tokens, and this is none of them.
    REFUSES_TOKEN = 2
    FIT = 3


class Refusal(msgspec.Struct):
    error: str = ""
    message: str = ""


class Http:
    """`on_siblings` hears the addresses of the node's siblings, whenever that knows the token."""

    def __init__(
        self, url: str, token: str | None, timeout: float, on_siblings: Callable[["Http", list[str]], None]
    ) -> None:
        try:
            address = urllib3.util.parse_url(url)
        except LocationValueError:
            address = urllib3.util.Url()
        if address.scheme not in ("http", "https") or not address.host:
            raise Invalid("a node's address looks like http://127.0.0.1:7700")
        if token is not None and not re.fullmatch(r"[!-~]+", token):
            raise Unauthorized("that is not a token; check that it is whole, with no space or line end")
        # Forked processes that shared a connection would read each other's answers.
        self._pool_of = cache(lambda _pid: urllib3.connection_from_url(url, maxsize=IDLE_CONNECTIONS, retries=False))
        self._root = (address.path or "").rstrip("/") + "/v1/"
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        if address.auth:
            # A proxy's password takes the token's usual place.
            self._headers = {"Ledgerpost-Token": token} if token else {}
            self._headers["Authorization"] = f"Basic {base64.b64encode(unquote_to_bytes(address.auth)).decode()}"
        self.url, self._timeout, self._on_siblings = url, timeout, on_siblings
        #: The node's run, as of its last answer to a publish.
        self.run = "0"
        self.has_connected = False
        self.is_closed = False

    def request(
        self,
        answer: type[T],
        path: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        *,
        quiet: float = 0,
    ) -> T:
        """A `GET`, or with a `body` a `POST`."""
        response = self.open(path, body, headers, quiet=quiet)
        with translated_errors():
            return decode(response.data, answer)

    def open(
        self, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None, *, quiet: float = 0
    ) -> urllib3.BaseHTTPResponse:
        """Returns a success with its body unread. A sound node may leave that `quiet` for so many seconds."""
        response = self._exchange(path, body, headers, quiet)
        if response.status >= 300:
            with translated_errors():
                raise _failure(response)
        return response

    def _exchange(
        self, path: str, body: bytes | None = None, headers: Mapping[str, str] | None = None, quiet: float = 0
    ) -> urllib3.BaseHTTPResponse:
        if self.is_closed:
            raise Invalid("the client is closed")
        with translated_errors():
            try:
                response = self._pool_of(os.getpid()).urlopen(
                    "GET" if body is None else "POST",
                    self._root + path,
                    body,
                    {**self._headers, **(headers or {})},
                    redirect=False,
                    preload_content=False,
                    timeout=urllib3.Timeout(connect=self._timeout, read=self._timeout + quiet),
                )
            except HTTPError as error:
                if reason := _why_unreachable(error):
                    raise Unreachable(f"the node cannot be reached: {reason}") from error
                self.has_connected = True
                raise
            self.has_connected, self.run = True, response.headers.get(RUN, self.run)
            # Only a call that it has served leaves a node without siblings.
            is_telling = SIBLINGS in response.headers or path != PROBE
            if is_telling and _fitness(response) in (Fitness.AILING, Fitness.FIT):
                self._on_siblings(self, response.headers.get(SIBLINGS, "").split())
            return response

    def probe(self) -> Fitness:
        try:
            response = self._exchange(PROBE)
            with translated_errors():
                decode(response.data, object)
        except LedgerpostError:
            return Fitness.NONE
        return _fitness(response)

    def close(self) -> None:
        self.is_closed = True
        self._pool_of(os.getpid()).close()


@contextmanager
def translated_errors() -> Iterator[None]:
    try:
        yield
    except HTTPError as error:
        raise Disconnected(f"the node did not answer: {error}") from error


def decode(body: bytes | msgspec.Raw, answer: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=answer)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Disconnected(f"the answer is not a node's: {error}") from error


def refusal(body: bytes | msgspec.Raw) -> LedgerpostError | None:
    """The node's error, if `body` is one. A proxy's may be JSON too."""
    try:
        fields = decode(body, Refusal)
    except Disconnected:
        return None
    return REFUSALS[fields.error](fields.message) if fields.error in REFUSALS else None


def _why_unreachable(error: HTTPError) -> str | None:
    """`None` if the node may have read the request."""
    cause = error.args[-1] if error.args else None
    if isinstance(error, ConnectTimeoutError) or isinstance(cause, ssl.SSLCertVerificationError):
        return str(error)
    if isinstance(cause, ssl.SSLError) and "WRONG_VERSION_NUMBER" in str(cause):
        return "that port does not speak TLS"
    if isinstance(cause, BadStatusLine) and str(cause).startswith(TLS_ALERT):
        return "that port speaks only TLS, so use https://"
    return None


def _fitness(response: urllib3.BaseHTTPResponse) -> Fitness:
    if response.status < 300:
        return Fitness.FIT
    if SIBLINGS not in response.headers:
        return Fitness.NONE
    return Fitness.REFUSES_TOKEN if response.status == 401 else Fitness.AILING


def _failure(response: urllib3.BaseHTTPResponse) -> LedgerpostError:
    error = refusal(response.data) or Disconnected(f"something other than a node answered {response.status}")
    wait = response.headers.get("Retry-After", "")
    if isinstance(error, TemporaryError):
        error.retry_after, error.run = int(wait) if wait.isdecimal() else 0, response.headers.get(RUN)
    return error
