"""Follows an account's rooms by long polling."""

import logging
import time
from collections.abc import Iterator

import msgspec

from ._http import Http
from ._retries import backoff
from ._seen import Seen
from .errors import LedgerpostError, TemporaryError
from .types import Updates

# A node holds a poll for up to so many seconds.
LONGEST_WAIT = 8


def follow(http: Http, first: Updates) -> Iterator[Updates]:
    """Drops what a node repeats once it has `rebuilt` its timeline. A deleted message that is shown again is news."""
    seen = Seen()
    deleted: set[str] = set()
    update: Updates | None = first
    while update:
        update.messages = [it for it in update.messages if seen.add(it.id, it.sent_at) or it.id in deleted]
        deleted.difference_update(it.id for it in update.messages)
        if update.deleted:
            deleted = {id for id in deleted.union(it.id for it in update.deleted) if id in seen}
        if _has_news(update):
            yield update
        update = _poll(http, update.cursor)


def _has_news(it: Updates) -> bool:
    return any((it.messages, it.edited, it.reactions, it.deleted, it.unread, it.rooms, it.me, it.rebuilt))


def _poll(http: Http, after: int) -> Updates | None:
    """Returns `None` once the client is closed."""
    body, pauses, trouble = msgspec.json.encode({"after": after, "wait": True}), backoff(), None
    while True:
        try:
            update = http.request(Updates, "chat/updates", body, quiet=LONGEST_WAIT)
            return None if http.is_closed else update
        except LedgerpostError as error:
            if http.is_closed:
                return None
            if not isinstance(error, TemporaryError):
                raise
            if trouble != error.code:
                logging.getLogger("ledgerpost").warning("the updates of rooms are held up: %s", error)
            trouble = error.code
            time.sleep(max(next(pauses), error.retry_after))
