"""Topics."""

import re
import secrets
from collections.abc import Callable, Iterable, Mapping
from typing import Self, TypeVar
from urllib.parse import quote, urlencode
from weakref import WeakSet

import msgspec

from ._http import TIMEOUT, Http, decode, refusal
from ._retries import PATIENCE, Effect, retry
from ._route import Route, Try
from .errors import Invalid, LedgerpostError, TooLarge
from .subscription import Subscription
from .types import Notice, Page, Receipt

T = TypeVar("T")

MAX_PAYLOAD = 64 << 10
MAX_NAME = 255


class _Topics(msgspec.Struct):
    topics: list[msgspec.Raw]


class Client:
    """A user's topics, through the node at `url`. Threads may share it.

    A call is retried for `patience` seconds. A try is given up once the node has been silent for `timeout` seconds.
    """

    def __init__(
        self,
        url: str,
        token: str,
        *,
        patience: float = PATIENCE,
        timeout: float = TIMEOUT,
        siblings: Iterable[str] = (),
    ) -> None:
        self._route = Route(url, token, timeout, siblings)
        self._patience = patience
        self._subscriptions: WeakSet[Subscription] = WeakSet()

    @property
    def siblings(self) -> list[str]:
        """The other nodes that serve this user. Pass them to a later client, to start while `url` is down."""
        return self._route.siblings

    def publish(self, topic: str, payload: str | bytes, *, key: str | None = None) -> Receipt:
        """Returns once three stores hold the message.

        Publishes with one `key`, within 10 minutes, are one message. The client's own retries need none.
        """
        body = payload.encode() if isinstance(payload, str) else payload
        if len(body) > MAX_PAYLOAD:
            raise TooLarge("a message holds at most 64 KiB; split it")
        key = secrets.token_hex(16) if key is None else key
        if len(key.encode()) > MAX_NAME:
            raise Invalid("a key is 1 to 255 bytes")
        path, headers = _path(topic, "messages"), {"Idempotency-Key": _header("key", key)}

        def attempt(http: Http, this: Try) -> Receipt:
            doubt = {"Ledgerpost-First-Run": this.first_run} if this.first_run else {}
            return http.request(Receipt, path, body, headers | doubt)

        return retry(self._route, attempt, self._patience, Effect.IDEMPOTENT, key, topic)

    def history(
        self, topic: str, *, limit: int = 50, before: str | None = None, after: str | None = None, partial: bool = False
    ) -> Page:
        """The page `before` a page's `older`, or `after` its `newer`. With neither, the latest.

        `partial` gives a page where a whole one is refused. It is off because that page may lack a message, so turn
        it on only after `Unavailable`, and heed `complete`. See journal/reading-four-keepers.md.
        """
        query = {"limit": limit, "before": before, "after": after, "partial": "true" if partial else None}
        path = _path(topic, "messages?") + urlencode({name: it for name, it in query.items() if it is not None})
        return self._read(Page, path)

    def updates(self, cursors: Mapping[str, str | None], *, limit: int = 50) -> dict[str, Page | LedgerpostError]:
        """For each of up to 500 topics, the page after its cursor, or with `None` its latest.

        A topic may be refused alone, and is then not retried.
        """
        topics = [{"topic": topic, "after": after} for topic, after in cursors.items()]
        body = msgspec.json.encode({"topics": topics, "limit": limit})
        answer = self._read(_Topics, "updates", body)
        return {topic: refusal(it) or decode(it, Page) for topic, it in zip(cursors, answer.topics, strict=True)}

    def subscribe(
        self, topic: str, *, after: str | None = None, on_notice: Callable[[Notice], object] | None = None
    ) -> Subscription:
        """Returns once no later message can be missed.

        `after` is a subscription's `cursor`, or a page's `newer`. Without `on_notice`, notices are logged.
        """
        cursor = None if after is None else _header("cursor", after)
        subscription = Subscription(self._route, _path(topic, "events?notices=true"), cursor, self._patience, on_notice)
        self._subscriptions.add(subscription)
        return subscription

    def close(self) -> None:
        for subscription in list(self._subscriptions):
            subscription.close()
        self._route.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, answer: type[T], path: str, body: bytes | None = None) -> T:
        return retry(self._route, lambda http, _: http.request(answer, path, body), self._patience, Effect.NONE)


def _path(topic: str, rest: str) -> str:
    if not 0 < len(topic.encode()) <= MAX_NAME:
        raise Invalid("a topic is 1 to 255 bytes")
    return f"topics/{quote(topic, safe='')}/{rest}"


def _header(what: str, text: str) -> str:
    """`text` as UTF-8, in the form that `http.client` sends unchanged."""
    if not text or text != text.strip(" ") or re.search(r"[\x00-\x1f\x7f]", text):
        raise Invalid(f"a {what} cannot be empty, hold a control character, or have a space at either end")
    return text.encode().decode("latin-1")
