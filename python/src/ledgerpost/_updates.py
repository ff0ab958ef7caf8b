"""Follows an account's rooms by long polling."""

import logging
import time
from collections.abc import Iterator
from functools import partial
from itertools import chain

import msgspec

from ._http import Http
from ._retries import PATIENCE, Effect, backoff, retry
from ._route import Route, Try
from ._seen import Seen
from .errors import Invalid, LedgerpostError, TemporaryError
from .types import RoomMessage, Updates

# A node holds a poll for up to so many seconds.
LONGEST_WAIT = 8
# A sibling that was away repeats messages from up to so many microseconds before a `resume`.
BACKLOG = 17 * 60 * 10**6


def follow(route: Route, http: Http, first: Updates) -> Iterator[Updates]:
    """`first` is from `http`."""
    return _follow(route, http, first, _earlier(route, http, first) if route.siblings else [])


def _earlier(route: Route, http: Http, first: Updates) -> list[RoomMessage]:
    """The messages from before `first` that a sibling would repeat, unless `http` fails meanwhile."""

    def ask(start: dict[str, int]) -> Updates:
        def attempt(node: Http, _: Try) -> Updates:
            if node is not http:
                raise Invalid("a sibling has taken over")
            return http.request(Updates, "chat/updates", msgspec.json.encode(start))

        return retry(route, attempt, PATIENCE, Effect.NONE)

    def messages(start: dict[str, int]) -> Iterator[RoomMessage]:
        while start:
            page = ask(start)
            yield from page.messages
            start = {"after": page.cursor} if page.more else {}

    try:
        resume = first.resume or ask({}).resume
        recent = list(messages({"resume": resume - BACKLOG} if resume else {}))
        # This comes last, so that it has all of those that are news.
        news = {it.id for it in chain(first.messages, messages({"after": first.cursor}))}
    except (Invalid, TemporaryError):
        return []
    return [it for it in recent if it.id not in news]


def _follow(route: Route, http: Http, first: Updates, earlier: list[RoomMessage]) -> Iterator[Updates]:
    seen, resume = Seen(), None
    for message in earlier:
        seen.add(message.id, message.sent_at)
        seen.revise(message.id, _version(message))
    earlier.clear()
    polled: tuple[Http, Updates] | None = http, first
    while polled:
        http, update = polled
        resume = update.resume or resume
        _drop_repeats(update, seen)
        if _has_news(update):
            yield update
        polled = _poll(route, http, update.cursor, resume)


def _drop_repeats(update: Updates, seen: Seen) -> None:
    """A node repeats messages once it has `rebuilt` its timeline, each as it is now.

    One that was deleted and is shown again is news, and one with another text is an edit. So is one that has
    only taken the id of another try.
    """
    messages, edited = [], []
    for message in update.messages:
        seen.add(message.id, message.sent_at)
        given = seen.revise(message.id, _version(message))
        if message.replaces:
            update.deleted = [it for it in update.deleted if it.id != message.replaces]
            edited.append(message)
        elif given is None:
            messages.append(message)
        elif given != _version(message):
            edited.append(message)
    for message in update.edited:
        seen.revise(message.id, _version(message))
    for deleted in update.deleted:
        seen.revise(deleted.id, None)
    update.messages, update.edited = messages, edited + update.edited


def _version(message: RoomMessage) -> int:
    return hash((message.text, message.edited))


def _has_news(it: Updates) -> bool:
    return any((it.messages, it.edited, it.reactions, it.deleted, it.unread, it.rooms, it.me, it.rebuilt))


def _poll(route: Route, giver: Http, after: int, resume: int | None) -> tuple[Http, Updates] | None:
    """Returns `None` once the client is closed. Another node takes `after` for that of a lost file, and repeats all."""
    pauses, trouble = backoff(), None
    while True:
        http = route.http
        start = {"resume": resume} if resume and http is not giver else {"after": after}
        body = msgspec.json.encode({**start, "wait": True})
        try:
            update = route.watch(http, partial(http.request, Updates, "chat/updates", body, quiet=LONGEST_WAIT))
            return None if route.is_closed else (http, update)
        except LedgerpostError as error:
            if route.is_closed:
                return None
            if not isinstance(error, TemporaryError):
                raise
            if trouble != error.code:
                logging.getLogger("ledgerpost").warning("the updates of rooms are held up: %s", error)
            trouble = error.code
            if route.http is http:
                time.sleep(max(next(pauses), error.retry_after))
